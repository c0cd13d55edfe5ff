#include "model/instrument/after_export.hpp"

#include <algorithm>

#include "model/instrument/strict_table.hpp"

namespace halvard {

std::vector<std::string> load_after_export(const StrictTable& description) {
  constexpr const char* kKey = "after_export";
  if (!description.has(kKey)) {
    if (description.flag("after_export_stores", false))
      description.fail("after_export_stores", "'after_export_stores' needs 'after_export'");
    return {};
  }
  std::vector<std::string> command = description.texts(kKey);
  const auto has_null = [](const std::string& word) {
    return word.find('\0') != std::string::npos;
  };
  if (command.empty() || !command.front().starts_with('/') ||
      std::ranges::any_of(command, has_null)) {
    description.fail(
        kKey,
        "'after_export' is a list of a program's whole path and its arguments, such as "
        "[\"/usr/local/bin/catalogue\", \"--add\"]");
  }
  if (!description.has("export")) description.fail(kKey, "'after_export' needs 'export'");
  return command;
}

}  // namespace halvard
