#pragma once

#include <string>

namespace halvard::epics {

/// The text of an access security file that admits only these hosts, which commas separate.
/// `localhost` stands for every address of this machine. Throws `Error` for a bad name.
std::string rules_for_hosts(const std::string& hosts, bool allow_commands);

}  // namespace halvard::epics
