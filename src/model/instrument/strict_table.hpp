#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace halvard {

/// Throws `Error`, naming the file and the line, if the file cannot be read or is not TOML.
toml::table parse_toml_file(const std::filesystem::path& path);

/// Reads a TOML table in which every key must be known and every value in range.
/// Each failure is an `Error` that starts with "file:line: ". The table outlives its reader.
class StrictTable {
 public:
  /// Throws at once on a key that is not among `keys`, suggesting the nearest that is.
  StrictTable(const toml::table& table, const std::vector<std::string_view>& keys);

  bool has(std::string_view key) const { return table_->contains(key); }

  // Without a fallback, the key is required.
  std::string text(std::string_view key, std::optional<std::string> fallback = {}) const;
  /// Text that passes `check_name`.
  std::string name(std::string_view key, std::optional<std::string> fallback = {}) const;
  bool flag(std::string_view key, bool fallback) const;
  int64_t integer(std::string_view key, int64_t least, int64_t most,
                  std::optional<int64_t> fallback = {}) const;
  uint32_t count(std::string_view key, uint32_t least, uint32_t most,
                 std::optional<uint32_t> fallback = {}) const;
  double number(std::string_view key, double least, double most,
                std::optional<double> fallback = {}) const;
  /// A required array of exactly `size` numbers.
  std::vector<double> numbers(std::string_view key, size_t size, double least, double most) const;
  /// A path, taken relative to the folder of the file that the table is in.
  std::filesystem::path path(std::string_view key) const;

  // An absent key reads as an empty table or array.
  std::vector<std::string> texts(std::string_view key) const;
  const toml::table& table(std::string_view key) const;
  const toml::array& array(std::string_view key) const;
  /// The `[[key]]` tables.
  std::vector<const toml::table*> tables(std::string_view key) const;

  /// Throws, with the line of `key`, or of the table if it has no such key.
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  const toml::node& require(std::string_view key) const;

  const toml::table* table_;
};

/// Throws an `Error` that names the file and the line of `node`.
[[noreturn]] void fail_at(const toml::node& node, std::string_view cause);

}  // namespace halvard
