#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string_view>
#include <vector>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// Reads and checks one `[[instrument]]` table. Throws `Error`, naming the line and the cause.
/// It does not open pixel files, whose paths are relative to the table's own file.
/// The key `hosts` is allowed and left to the caller.
Instrument load_instrument(const toml::table& table);

/// Every `[[instrument]]` of a facility file, whose other keys it ignores.
std::vector<Instrument> load_instruments(const std::filesystem::path& path);

/// The first `[[instrument]]` of some TOML text.
Instrument parse_instrument(std::string_view text);

/// Reads the pixel files in full, and throws `Error` if a row is wrong or missing.
/// It also refuses an axis that the pixels cannot reach.
void check_pixel_files(const Instrument& instrument);

}  // namespace halvard
