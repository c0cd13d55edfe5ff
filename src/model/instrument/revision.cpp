#include "model/instrument/revision.hpp"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <ranges>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "model/instrument/load_banks.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/motors.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

constexpr size_t kMaxSuperseded = 4096;

void apply_part(Instrument& instrument, const std::string& whole_name, const Part& part) {
  if (is_makeup_part(whole_name) || is_of_absent(instrument, whole_name)) return;
  const PartName name(whole_name);
  toml::table parsed;
  try {
    parsed = toml::parse(part.keys, std::string_view(whole_name));
  } catch (const toml::parse_error& error) {
    throw Error("{}: {}", whole_name, error.description());
  }
  const StrictTable keys(parsed, name.kind->keys);
  // So a part never makes a process read a file.
  if (keys.has(name.kind->file_key) != part.table.has_value()) {
    throw Error("{}: {}", whole_name,
                part.table ? "it takes no table" : "a command cannot name a file; send its table");
  }
  name.kind->apply(instrument, {name.name, keys, part.keys.empty(),
                                part.table ? std::optional(part.table->values) : std::nullopt});
}

void check_table(const Instrument& instrument, const std::string& whole_name,
                 const PixelTable& table) {
  if (is_of_absent(instrument, whole_name)) return;
  const PartName name(whole_name);
  const Bank& bank = instrument.banks[bank_named(instrument, name.name)];
  size_t columns = name.kind->columns + name.kind->more_columns;
  if (table.values.size() != columns * bank.pixels() * sizeof(double)) columns = name.kind->columns;
  const size_t count = columns * bank.pixels();
  if (table.values.size() != count * sizeof(double)) {
    throw Error("{}: its table needs {} numbers, {} for each pixel, but has {}", whole_name, count,
                name.kind->columns, table.values.size() / sizeof(double));
  }
  if (make_table(table.values) != table) throw Error("{}: its table is damaged", whole_name);
  for (size_t index = 0; index < count; ++index) {
    double value = 0;
    std::memcpy(&value, table.values.data() + index * sizeof value, sizeof value);
    const bool is_bounded = index % columns < name.kind->columns;
    if (std::isfinite(value) && (!is_bounded || value >= name.kind->least_value)) continue;
    throw Error("{}: number {} of its table cannot be {}", whole_name, index, value);
  }
}

Instrument with_makeup_asked(const Instrument& first, const Parts& parts) {
  const auto asked = parts.find(kMakeupPart);
  MakeupTexts texts = makeups_known(first);
  if (asked == parts.end() || asked->second.keys == (texts.empty() ? "" : texts.back()))
    return first;
  texts.push_back(asked->second.keys);
  return with_makeups(first, std::move(texts));
}

std::string content_of(const std::string& name, const Part& part) {
  if (!part.table) return part.keys;
  toml::table keys = toml::parse(part.keys);
  keys.insert_or_assign(PartName(name).kind->file_key, std::to_string(part.table->hash));
  return (std::ostringstream() << keys).str();
}

void supersede(Revision& revision, const std::string& name) {
  std::vector<uint64_t>& all = revision.superseded;
  const uint64_t identity = part_identity(revision.filed, name);
  std::erase(all, identity);
  if (all.size() == kMaxSuperseded) all.erase(all.begin());
  all.push_back(identity);
}

}  // namespace

bool has_subject(const Instrument& instrument, const std::string& whole_name, const Part& part) {
  const PartName name(whole_name);
  const auto has_source = [&](std::string_view wanted) {
    const std::optional<SourceIndex> source = instrument.find_source(wanted);
    return source && !instrument.sources[*source].absent;
  };
  if (name.kind->list == "bank")
    return std::ranges::count(instrument.banks, name.name, &Bank::name) > 0;
  if (name.kind->list == "monitor") return has_source(name.name);
  return name.kind->name != "sensor" || part.keys.empty() ||
         has_source(toml::parse(part.keys)["source"].value_or(std::string(kDefaultSensorSource)));
}

bool is_of_absent(const Instrument& instrument, const std::string& part) {
  const Makeups* makeups = instrument.makeups.get();
  if (makeups == nullptr || is_makeup_part(part)) return false;
  const PartName name(part);
  if (name.kind->list == "monitor") {
    const std::optional<SourceIndex> source = instrument.find_source(name.name);
    return source && instrument.sources[*source].absent;
  }
  return name.kind->list == "bank" &&
         std::ranges::count(makeups->banks, name.name, &Bank::name) >
             std::ranges::count(instrument.banks, name.name, &Bank::name);
}

Instrument revised(Instrument first, const Parts& parts) {
  if (!knows_makeups(first, parts))
    return with_parts(with_makeups(first, makeups_in(parts)), parts);
  if (const uint32_t makeup = makeup_of(parts); makeup != first.makeup)
    return with_parts(first.under(makeup), parts);
  return with_parts(std::move(first), parts);
}

Instrument with_parts(Instrument first, const Parts& parts) {
  for (const auto& [name, part] : parts) apply_part(first, name, part);
  apply_motors(first);
  size_t sensors = 0;
  for (const SourceSpec& source : first.sources) sensors += source.sensors.size();
  const auto is_sensor = [](const std::string& name) { return name.starts_with("sensor/"); };
  if (std::max<size_t>(sensors, std::ranges::count_if(parts | std::views::keys, is_sensor) / 2) >
      kMaxSensors) {
    throw Error("an instrument has at most {0} sensors, and has had at most twice {0}",
                kMaxSensors);
  }
  return first;
}

std::optional<std::string> check_parts(const Instrument& first, const Parts& parts) {
  size_t table_bytes = 0;
  for (const auto& [name, part] : parts) {
    if (is_makeup_part(name)) {
      if (name != kMakeupPart || part.table) return "a makeup is asked for by its text alone";
    } else if (name.size() + part.keys.size() > kMaxPartKeyBytes) {
      return fmt::format("{:.100}: a part has at most {} bytes of keys", name, kMaxPartKeyBytes);
    }
    if (part.table) table_bytes += part.table->values.size();
  }
  if (table_bytes > kMaxTableBytes) {
    return fmt::format("one change has at most {} numbers in its tables",
                       kMaxTableBytes / sizeof(double));
  }
  try {
    const Instrument described = with_parts(with_makeup_asked(first, parts), parts);
    for (const auto& [name, part] : parts) {
      if (part.table) check_table(described, name, *part.table);
    }
  } catch (const Error& error) {
    return error.what();
  }
  return std::nullopt;
}

std::optional<std::string> check_level_for(const Parts& parts, Level level) {
  for (const PartKind& kind : part_kinds()) {
    const auto is_of_kind = [&](std::string_view name) {
      return name.substr(0, name.find('/')) == kind.name;
    };
    if (kind.level <= level || std::ranges::none_of(parts | std::views::keys, is_of_kind)) continue;
    return fmt::format("'{}' needs format level {}; run `halvard level --raise`", kind.keys.front(),
                       kind.level);
  }
  return std::nullopt;
}

void revise(Revision& revision, const Parts& parts, bool from_file) {
  Parts next = revision.parts;
  const auto set = [&](const std::string& name) {
    if (const auto given = parts.find(name); given != parts.end()) {
      next[name] = given->second;
    } else if (from_file) {
      next.erase(name);
    } else {
      next[name] = {};
    }
  };
  const auto take = [&](const std::string& whole_name) {
    set(whole_name);
    if (from_file) supersede(revision, whole_name);
    if (is_makeup_part(whole_name)) return record_makeup(next);
    const PartName name(whole_name);
    if (!name.kind->outdates.empty()) set(fmt::format("{}/{}", name.kind->outdates, name.name));
  };
  for (const auto& [name, part] : parts) {
    const auto filed = revision.filed.find(name);
    if (!from_file || filed == revision.filed.end() ||
        content_of(name, filed->second) != content_of(name, part)) {
      take(name);
    }
  }
  if (from_file) {
    for (const std::string& name : revision.filed | std::views::keys) {
      if (!parts.contains(name)) take(name);
    }
    revision.filed = parts;
  }
  if (next == revision.parts) return;
  revision.parts = std::move(next);
  ++revision.version;
}

void refile(Parts& filed, const std::vector<std::string>& edited, const Parts& parts) {
  for (const std::string& name : edited) {
    filed.erase(name);
    if (const auto given = parts.find(name); given != parts.end()) filed.insert(*given);
  }
}

bool same_part(const std::string& name, const Part& one, const Part& other) {
  // The keys name a file by its content.
  return one.keys == other.keys || content_of(name, one) == content_of(name, other);
}

uint64_t part_identity(const Parts& unlike_first, const std::string& name) {
  const auto part = unlike_first.find(name);
  const std::string text =
      part == unlike_first.end() ? name : name + '\n' + content_of(name, part->second);
  return checksum(Bytes::copy_of(text).span());
}

uint64_t filed_version(const Revision& revision) {
  return checksum(encode(revision.filed).span());
}

PixelTable make_table(Bytes values) {
  return {.hash = checksum(values.span()), .values = std::move(values)};
}

void collect_values(const Parts& parts, TableValues& known) {
  for (const Part& part : parts | std::views::values) {
    if (part.table && !part.table->values.empty()) known[part.table->hash] = part.table->values;
  }
}

std::optional<PixelTable> fill_tables(Parts& parts, const TableValues& known) {
  std::optional<PixelTable> missing;
  for (Part& part : parts | std::views::values) {
    if (!part.table || !part.table->values.empty()) continue;
    if (const auto found = known.find(part.table->hash); found != known.end()) {
      part.table->values = found->second;
    } else {
      missing = part.table;
    }
  }
  return missing;
}

Parts lacking_for(const Instrument& instrument, SourceIndex source, const Parts& parts) {
  Parts lacking;
  if (parts.empty()) return lacking;
  for (const PartKind& kind : part_kinds()) {
    if (kind.file_key.empty()) continue;
    for (const uint32_t bank : instrument.sources[source].banks) {
      const auto part = parts.find(fmt::format("{}/{}", kind.name, instrument.banks[bank].name));
      if (part != parts.end() && part->second.table && part->second.table->values.empty())
        lacking.insert(*part);
    }
  }
  return lacking;
}

bool SentTables::has_news(const Parts& parts) const {
  return std::ranges::any_of(parts | std::views::values, [this](const Part& part) {
    return part.table && !part.table->values.empty() && !hashes_.contains(part.table->hash);
  });
}

Settings SentTables::to_send(Settings settings) {
  const std::set<uint64_t> before = std::exchange(hashes_, {});
  for (Part& part : settings.revision.parts | std::views::values) {
    if (!part.table) continue;
    const bool kept = before.contains(part.table->hash);
    if (kept || !part.table->values.empty()) hashes_.insert(part.table->hash);
    if (kept) part.table->values = {};
  }
  return settings;
}

Settings keep_values(const Settings& before, Settings now) {
  TableValues known;
  collect_values(before.revision.parts, known);
  fill_tables(now.revision.parts, known);
  return now;
}

Parts without_values(Parts parts) {
  for (Part& part : parts | std::views::values) {
    if (part.table) part.table->values = {};
  }
  return parts;
}

bool lacks_values(const Parts& parts) {
  return std::ranges::any_of(parts | std::views::values, [](const Part& part) {
    return part.table && part.table->values.empty();
  });
}

}  // namespace halvard
