#pragma once

#include <CLI/CLI.hpp>

namespace halvard::cli {

/// Makes every whole number of `command` and its subcommands decimal. By itself CLI11 takes `010`
/// for 8, wraps a sign round, and takes an empty word for no value.
/// It knows them by their type names: CLI11's own, and `ID`, `PULSE`, `SEQ` and `BITS`.
/// It also keeps NaN, which passes every `CLI::Range`, out of each `FLOAT` and `SECONDS`.
/// No value but a title may be empty, as from an unset variable: commands would take it for none.
void read_whole_numbers_as_decimal(CLI::App& command);

}  // namespace halvard::cli
