#include "model/instrument/filed_parts.hpp"

#include <ranges>
#include <sstream>

#include "model/instrument/load.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {
namespace {

Part part_in(const toml::table& owner, const PartKind& kind) {
  toml::table keys;
  for (const std::string_view key : kind.keys) {
    if (const toml::node* value = owner.get(key)) keys.insert(key, *value);
  }
  if (auto* file = keys[kind.file_key].as_string()) {
    *file = std::filesystem::path(file->get()).filename().string();
  }
  std::ostringstream text;
  text << keys << '\n';
  return {std::move(text).str()};
}

}  // namespace

Parts parts_of(const toml::table& description) {
  Parts parts;
  for (const PartKind& kind : part_kinds()) {
    const auto add = [&](const std::string& name, const toml::table& owner) {
      const auto is_stated = [&](std::string_view key) { return owner.contains(key); };
      if (!kind.is_optional || std::ranges::any_of(kind.keys, is_stated))
        parts[name] = part_in(owner, kind);
    };
    if (kind.list.empty()) {
      add(std::string(kind.name), description);
    } else if (const toml::array* list = description[kind.list].as_array()) {
      for (const toml::node& node : *list) {
        const toml::table& owner = *node.as_table();
        add(fmt::format("{}/{}", kind.name, owner["name"].value_or("")), owner);
      }
    }
  }
  return parts;
}

Parts changed_parts(const Parts& before, const Parts& now) {
  Parts changed;
  for (const auto& [name, part] : now) {
    if (!before.contains(name) || !same_part(name, before.at(name), part)) changed[name] = part;
  }
  for (const std::string& name : before | std::views::keys) {
    if (!now.contains(name)) changed[name] = {};
  }
  return changed;
}

void read_tables(const toml::table& description, Parts& parts) {
  const Instrument instrument = load_instrument(description).under(0);
  for (auto& [whole_name, part] : parts) {
    if (is_makeup_part(whole_name)) continue;
    const PartName name(whole_name);
    if (!toml::parse(part.keys).contains(name.kind->file_key)) continue;
    part.table = name.kind->read_file(instrument, bank_named(instrument, name.name));
  }
}

toml::table without_parts(toml::table description) {
  description.erase("sensor");
  for (const PartKind& kind : part_kinds()) {
    for (const std::string_view key : kind.keys) {
      if (kind.list.empty()) {
        description.erase(key);
      } else if (toml::array* list = description[kind.list].as_array()) {
        for (toml::node& owner : *list) owner.as_table()->erase(key);
      }
    }
  }
  return description;
}

}  // namespace halvard
