#pragma once

#include <CLI/CLI.hpp>

#include <functional>
#include <string>

namespace halvard::cli {

/// Runs a command whose options have been parsed, and returns its exit code. May throw `Error`.
using Action = std::function<int()>;

/// A subcommand of `halvard`. Each is a constant in the file that implements it.
class Subcommand {
 public:
  /// `define` declares the options on its argument, and returns what to do with them.
  /// A subcommand with an empty summary is left out of the help.
  Subcommand(const char* name, const char* summary, Action (*define)(CLI::App&)) noexcept;
};

}  // namespace halvard::cli
