#include "model/instrument/strict_table.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {
namespace {

[[noreturn]] void fail_in(const toml::source_region& place, std::string_view cause) {
  if (place.path) throw Error("{}:{}: {}", *place.path, place.begin.line, cause);
  throw Error("line {}: {}", place.begin.line, cause);
}

double number_in(const toml::node& node, std::string_view key, double least, double most) {
  const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
  if (!value) fail_at(node, fmt::format("'{}' must be a number, without quotes or a unit", key));
  if (!(*value >= least && *value <= most)) {
    fail_at(node, fmt::format("'{}' must be from {} to {}, not {}", key, least, most, *value));
  }
  return *value;
}

std::string text_in(const toml::node& node, std::string_view key) {
  if (!node.is_string()) fail_at(node, fmt::format("'{}' must be text in quotes", key));
  return node.as_string()->get();
}

}  // namespace

void fail_at(const toml::node& node, std::string_view cause) {
  fail_in(node.source(), cause);
}

toml::table parse_toml_file(const std::filesystem::path& path) {
  std::error_code failure;
  if (!std::filesystem::is_regular_file(path, failure)) {
    throw Error("cannot read {}: {}", path.string(), failure ? failure.message() : "not a file");
  }
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

StrictTable::StrictTable(const toml::table& table, const std::vector<std::string_view>& keys)
    : table_(&table) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    fail_at(value, fmt::format("unknown key '{}'; {}", key.str(), suggest(key.str(), keys)));
  }
}

void StrictTable::fail(std::string_view key, std::string_view cause) const {
  fail_at(has(key) ? *table_->get(key) : *table_, cause);
}

const toml::node& StrictTable::require(std::string_view key) const {
  if (!has(key)) fail(key, fmt::format("this table needs the key '{}'", key));
  return *table_->get(key);
}

std::string StrictTable::text(std::string_view key, std::optional<std::string> fallback) const {
  return fallback && !has(key) ? *fallback : text_in(require(key), key);
}

std::string StrictTable::name(std::string_view key, std::optional<std::string> fallback) const {
  std::string value = text(key, std::move(fallback));
  if (const auto cause = check_name(value)) fail(key, *cause);
  return value;
}

bool StrictTable::flag(std::string_view key, bool fallback) const {
  if (!has(key)) return fallback;
  const auto* value = require(key).as_boolean();
  if (value == nullptr) fail(key, fmt::format("'{}' must be true or false, without quotes", key));
  return value->get();
}

int64_t StrictTable::integer(std::string_view key, int64_t least, int64_t most,
                             std::optional<int64_t> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const auto* value = require(key).as_integer();
  if (value == nullptr) fail(key, fmt::format("'{}' must be a whole number, without quotes", key));
  if (value->get() < least || value->get() > most) {
    fail(key, fmt::format("'{}' must be from {} to {}, not {}", key, least, most, value->get()));
  }
  return value->get();
}

uint32_t StrictTable::count(std::string_view key, uint32_t least, uint32_t most,
                            std::optional<uint32_t> fallback) const {
  return static_cast<uint32_t>(integer(key, least, most, fallback));
}

double StrictTable::number(std::string_view key, double least, double most,
                           std::optional<double> fallback) const {
  return fallback && !has(key) ? *fallback : number_in(require(key), key, least, most);
}

std::vector<double> StrictTable::numbers(std::string_view key, size_t size, double least,
                                         double most) const {
  const toml::array* items = require(key).as_array();
  if (items == nullptr || items->size() != size) {
    fail(key, fmt::format("'{}' must be a list of {} numbers", key, size));
  }
  std::vector<double> values;
  for (const toml::node& item : *items) values.push_back(number_in(item, key, least, most));
  return values;
}

std::filesystem::path StrictTable::path(std::string_view key) const {
  const std::string written = text(key);
  if (written.empty()) fail(key, fmt::format("'{}' cannot be empty", key));
  const toml::source_path_ptr& file = require(key).source().path;
  const std::filesystem::path folder = std::filesystem::path(file ? *file : "").parent_path();
  return std::filesystem::absolute(folder / written);
}

std::vector<std::string> StrictTable::texts(std::string_view key) const {
  std::vector<std::string> values;
  for (const toml::node& item : array(key)) values.push_back(text_in(item, key));
  return values;
}

const toml::table& StrictTable::table(std::string_view key) const {
  static const toml::table kEmpty;
  if (!has(key)) return kEmpty;
  const toml::table* value = require(key).as_table();
  if (value == nullptr) fail(key, fmt::format("'{}' must be one table, in single brackets", key));
  return *value;
}

const toml::array& StrictTable::array(std::string_view key) const {
  static const toml::array kEmpty;
  if (!has(key)) return kEmpty;
  const toml::array* value = require(key).as_array();
  if (value != nullptr) return *value;
  fail(key, fmt::format("'{}' must be a list{}", key,
                        require(key).is_table() ? ": put its heading in double brackets" : ""));
}

std::vector<const toml::table*> StrictTable::tables(std::string_view key) const {
  std::vector<const toml::table*> values;
  for (const toml::node& item : array(key)) {
    if (!item.is_table()) fail_at(item, fmt::format("each '{}' must be a table", key));
    values.push_back(item.as_table());
  }
  return values;
}

}  // namespace halvard
