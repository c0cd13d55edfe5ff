#pragma once

// The parts of a parsed `[[instrument]]` table, whose pixel files have been kept.

#include <toml++/toml.h>

#include "model/instrument/instrument.hpp"

namespace halvard {

/// They have no tables. Their keys name each pixel file by its content.
Parts parts_of(const toml::table& description);

/// Those of `now` that `before` lacks or has otherwise, and empty ones for those that are gone.
Parts changed_parts(const Parts& before, const Parts& now);

/// Reads the tables of some of the description's parts from their files.
void read_tables(const toml::table& description, Parts& parts);

/// What cannot change.
toml::table without_parts(toml::table description);

}  // namespace halvard
