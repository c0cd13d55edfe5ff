#pragma once

#include <string>
#include <vector>

namespace halvard {

class StrictTable;

/// The operator's program that is run after each verified file, and its arguments, from an
/// instrument's table. It is empty if there is none. Throws `Error`.
std::vector<std::string> load_after_export(const StrictTable& description);

}  // namespace halvard
