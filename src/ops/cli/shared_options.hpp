#pragma once

// What `halvard reduce` has in common with `histogram add` and `mask set`.

#include "ops/cli/verbs.hpp"

namespace halvard::cli {

/// The result gives the keys of `set_histogram` that say how events are binned.
std::function<nlohmann::json()> binning_options(CLI::App& command);

/// `LOW:HIGH`, of which either may be left out.
nlohmann::json range_from(const std::string& text);
/// `QUANTITY=LOW:HIGH`, with an axis's words after it, as a member of `where`.
std::pair<std::string, nlohmann::json> cut_from(const std::string& text);

/// Turns pixel ids, ranges of them and banks' names into a `mask`.
nlohmann::json parse_ranges(Call& call, const std::vector<std::string>& texts);

}  // namespace halvard::cli
