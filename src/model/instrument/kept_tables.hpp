#pragma once

// A data directory keeps a copy of each pixel table, so that editing an original changes no bin.
// A copy's name comes from its content, and from the rules that it is read by:
// `pixels-CHECKSUM.csv` by those of version 1, `pixels2-CHECKSUM.csv` by those of version 2, and
// `pixels3-CHECKSUM.csv` by the current ones. A new table gets the name of the oldest that give the
// same values, so that hosts agree on its name whichever version first saw it.

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "model/instrument/instrument.hpp"
#include "model/instrument/number_table.hpp"

namespace halvard {

TableRules rules_of(const std::filesystem::path& table);

/// The paths of the tables that its banks name.
std::vector<std::string> pixel_tables_of(const Instrument& instrument);

/// Checks the pixel tables of one parsed `[[instrument]]`, copies the tables into
/// `folder`, and points `description` at the copies. Throws `Error` if something is wrong, unless
/// `has_data` says that data was recorded under the description as an earlier version kept it. Its
/// tables then keep the values that they had, and the result says what is wrong with each.
std::vector<std::string> keep_pixel_tables(toml::table& description,
                                           const std::filesystem::path& folder,
                                           const std::function<bool(const toml::table&)>& has_data);

}  // namespace halvard
