#include "model/instrument/makeup.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <sstream>

#include "model/instrument/load_banks.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/spelling.hpp"
#include "model/instrument/strict_table.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

constexpr std::string_view kPastMakeup = "makeup/";

auto past_makeups(const Parts& parts) {
  // The character after the slash.
  return std::ranges::subrange(parts.lower_bound(std::string(kPastMakeup)),
                               parts.lower_bound("makeup0"));
}

/// One share sees to whatever its stream still holds.
void leave_out(SourceSpec& source) {
  source = {.name = source.name,
            .kind = source.kind,
            .shares = std::min(source.shares, 1U),
            .absent = true};
}

/// Every bank and source that an instrument has had, in the order of their coming.
class Roll {
 public:
  Roll(const Instrument& first, const toml::table& shares) : first_(first), shares_(shares) {
    first_.sources.resize(first.counted_sources());
    first_.later_sources = 0;
    first_.makeups = {};
    all_ = first_;
  }

  const Instrument& first() const { return first_; }
  const Instrument& all() const { return all_; }

  Instrument next(const std::string& text) {
    toml::table parsed;
    try {
      parsed = toml::parse(text, std::string_view(kMakeupPart));
    } catch (const toml::parse_error& error) {
      throw Error("{}: {}", kMakeupPart, error.description());
    }
    const StrictTable keys(
        parsed, {"bank", "monitors", "sensor_sources", "retired_banks", kRetiredSourcesKey});
    std::set<std::string> banks;
    std::set<std::string> sources;
    for (const Bank& bank : first_.banks) banks.insert(bank.name);
    for (const SourceSpec& source : first_.sources) sources.insert(source.name);
    for (const std::string& name : keys.texts("retired_banks")) banks.erase(name);
    for (const std::string& name : keys.texts(kRetiredSourcesKey)) sources.erase(name);
    for (const toml::table* bank : keys.tables("bank")) banks.insert(enter_bank(*bank));
    for (const std::string& name : keys.texts("monitors"))
      sources.insert(enter_source(keys, name, SourceKind::kMonitor).name);
    for (const std::string& name : keys.texts("sensor_sources"))
      sources.insert(enter_source(keys, name, SourceKind::kSensors).name);
    sources.insert(kTimingName);
    return chosen(banks, sources);
  }

 private:
  SourceSpec& enter_source(const StrictTable& table, const std::string& name, SourceKind kind) {
    if (const auto cause = check_name(name)) throw Error("a source's name: {}", *cause);
    if (const std::optional<SourceIndex> known = all_.find_source(name)) {
      if (all_.sources[*known].kind == kind) return all_.sources[*known];
      throw Error(
          "'{}' has been a source of another kind, and its stream is kept; choose another name",
          name);
    }
    SourceSpec& source = add_source(all_, table, "name", name, kind);
    if (source.has_events())
      source.shares = shares_[name].value_or(kind == SourceKind::kMonitor ? 1 : usual_shares());
    return source;
  }

  /// The mean of the first detectors'.
  uint32_t usual_shares() const {
    uint32_t shares = 0;
    uint32_t detectors = 0;
    for (const SourceSpec& source : first_.sources) {
      if (source.kind != SourceKind::kDetector) continue;
      shares += source.shares;
      ++detectors;
    }
    return std::max(shares / std::max(detectors, 1U), 1U);
  }

  std::string enter_bank(const toml::table& entry) {
    const StrictTable table(entry, lasting_bank_keys());
    const Bank bank = load_bank(table, {});
    SourceSpec& source =
        enter_source(table, table.name("source", bank.name), SourceKind::kDetector);
    const auto known = std::ranges::find(all_.banks, bank.name, &Bank::name);
    const auto number = static_cast<uint32_t>(known - all_.banks.begin());
    if (known == all_.banks.end()) {
      refuse_used_ids(bank);
      source.banks.push_back(number);
      all_.banks.push_back(bank);
      all_.banks_by_id = BanksById(all_.banks);
    } else if (known->width != bank.width || known->height != bank.height ||
               known->ids.ranges() != bank.ids.ranges() ||
               known->id_order.words() != bank.id_order.words() ||
               known->id_order.alternating != bank.id_order.alternating ||
               std::ranges::count(source.banks, number) == 0) {
      throw Error(
          "bank '{}' has been recorded with other pixels or another source; put those back, or "
          "give the new bank a name and ids of its own",
          bank.name);
    }
    return bank.name;
  }

  void refuse_used_ids(const Bank& bank) const {
    uint64_t distinct = 0;
    for (const PixelRange& ids : normalise(bank.ids.ranges())) {
      distinct += uint64_t{ids.last} - ids.first + 1;
      const auto used = all_.banks_by_id.touching(ids);
      if (used.empty()) continue;
      throw Error(
          "bank '{}' would reuse pixel id {}, which recorded events and masks give to bank '{}'; "
          "give it ids that no bank has had",
          bank.name, std::max(ids.first, used.front().ids.first),
          all_.banks[used.front().bank].name);
    }
    if (distinct != bank.pixels()) throw Error("bank '{}' has a pixel id twice", bank.name);
  }

  /// A detector is there as long as one of its banks is.
  Instrument chosen(const std::set<std::string>& banks,
                    const std::set<std::string>& sources) const {
    Instrument made = all_;
    made.banks.clear();
    std::map<uint32_t, uint32_t> places;
    uint64_t pixels = 0;
    for (uint32_t bank = 0; bank < all_.banks.size(); ++bank) {
      if (!banks.contains(all_.banks[bank].name)) continue;
      places[bank] = static_cast<uint32_t>(made.banks.size());
      pixels += made.banks.emplace_back(all_.banks[bank]).pixels();
    }
    if (made.banks.empty() || made.banks.size() > kMaxBanks || pixels > kMaxPixels)
      throw Error("an instrument has 1 to {} banks, and at most {} pixels", kMaxBanks, kMaxPixels);
    made.banks_by_id = BanksById(made.banks);
    for (SourceSpec& source : made.sources) {
      std::erase_if(source.banks, [&](uint32_t bank) { return !places.contains(bank); });
      for (uint32_t& bank : source.banks) bank = places.at(bank);
      const bool is_detector = source.kind == SourceKind::kDetector;
      if (is_detector ? source.banks.empty() : !sources.contains(source.name)) leave_out(source);
    }
    return made;
  }

  Instrument first_;
  const toml::table& shares_;
  Instrument all_;
};

std::vector<std::string> names_in(const toml::table& description, std::string_view list,
                                  std::string_view key = "name", const std::string& usual = "") {
  std::vector<std::string> names;
  if (const toml::array* tables = description[list].as_array()) {
    for (const toml::node& table : *tables) {
      const std::string name = (*table.as_table())[key].value_or(usual);
      if (std::ranges::count(names, name) == 0) names.push_back(name);
    }
  }
  return names;
}

toml::array only_in(const std::vector<std::string>& these, const std::vector<std::string>& others) {
  toml::array names;
  for (const std::string& name : these) {
    if (std::ranges::count(others, name) == 0) names.push_back(name);
  }
  return names;
}

}  // namespace

MakeupsHandle::MakeupsHandle(const MakeupsHandle& other)
    : all_(other.all_), owner_(all_ != nullptr ? all_->shared_from_this() : nullptr) {}

MakeupsHandle& MakeupsHandle::operator=(const MakeupsHandle& other) {
  if (this != &other) *this = MakeupsHandle(other);
  return *this;
}

const Instrument& Instrument::under(uint32_t number) const {
  if (number == makeup) return *this;
  if (number <= makeups_known(*this).size()) return makeups.get()->instruments[number];
  throw UnknownMakeup(name);
}

bool is_makeup_part(std::string_view name) {
  return name == kMakeupPart || name.starts_with(kPastMakeup);
}

MakeupTexts makeups_in(const Parts& parts) {
  MakeupTexts texts;
  for (const auto& [name, part] : past_makeups(parts)) texts.push_back(part.keys);
  return texts;
}

uint32_t makeup_of(const Parts& parts) {
  return static_cast<uint32_t>(std::ranges::distance(past_makeups(parts)));
}

void record_makeup(Parts& parts) {
  const MakeupTexts texts = makeups_in(parts);
  const std::string wanted = parts.contains(kMakeupPart) ? parts.at(kMakeupPart).keys : "";
  if (wanted != (texts.empty() ? "" : texts.back()))
    parts[fmt::format("{}{:06}", kPastMakeup, texts.size() + 1)] = {wanted};
}

const MakeupTexts& makeups_known(const Instrument& instrument) {
  static const MakeupTexts kNone;
  return instrument.makeups.get() != nullptr ? instrument.makeups.get()->texts : kNone;
}

bool knows_makeups(const Instrument& instrument, const Parts& parts) {
  const MakeupTexts& known = makeups_known(instrument);
  const auto past = past_makeups(parts);
  const auto text_of = [](const auto& part) -> const std::string& { return part.second.keys; };
  return std::ranges::mismatch(past, known, {}, text_of).in1 == past.end();
}

void require_makeups(const Instrument& instrument, const Parts& parts) {
  if (!knows_makeups(instrument, parts)) throw UnknownMakeup(instrument.name);
}

Instrument with_makeups(const Instrument& instrument, MakeupTexts texts,
                        const toml::table& shares) {
  size_t bytes = 0;
  for (const std::string& text : texts) bytes += text.size() + kPastMakeup.size();
  if (bytes > kMaxMakeupBytes) {
    throw Error(
        "the changes of an instrument's banks and sources take at most {} bytes in all; state a "
        "new bank's ids by 'first_id', or in fewer ranges",
        kMaxMakeupBytes);
  }
  Roll roll(instrument.under(0), shares);
  if (texts.empty()) return roll.first();
  const auto makeups = std::make_shared<Makeups>();
  makeups->instruments.push_back(roll.first());
  for (const std::string& text : texts) makeups->instruments.push_back(roll.next(text));
  makeups->texts = std::move(texts);
  makeups->banks = roll.all().banks;
  makeups->banks_by_id = roll.all().banks_by_id;
  const std::vector<SourceSpec>& sources = roll.all().sources;
  uint32_t number = 0;
  for (Instrument& made : makeups->instruments) {
    made.makeup = number++;
    made.makeups = MakeupsHandle(*makeups);
    made.later_sources = static_cast<uint32_t>(sources.size() - made.sources.size());
    while (made.sources.size() < sources.size())
      leave_out(made.sources.emplace_back(sources[made.sources.size()]));
  }
  return makeups->instruments.back();
}

Instrument without_absent_sources(Instrument instrument) {
  std::erase_if(instrument.sources, [](const SourceSpec& source) { return source.absent; });
  instrument.makeup = instrument.later_sources = 0;
  instrument.makeups = {};
  return instrument;
}

std::string makeup_text(const toml::table& first, const toml::table& edited) {
  const auto sensor_sources = [](const toml::table& description) {
    return names_in(description, "sensor", "source", kDefaultSensorSource);
  };
  const std::vector<std::string> first_banks = names_in(first, "bank");
  toml::array banks;
  for (const toml::node& node : *edited["bank"].as_array()) {
    const toml::table& bank = *node.as_table();
    if (std::ranges::count(first_banks, bank["name"].value_or("")) > 0) continue;
    toml::table lasting;
    for (const std::string_view key : lasting_bank_keys()) {
      if (const toml::node* value = bank.get(key)) lasting.insert(key, *value);
    }
    banks.push_back(std::move(lasting));
  }
  toml::array retired = only_in(names_in(first, "monitor"), names_in(edited, "monitor"));
  const toml::array* stated = edited[kRetiredSourcesKey].as_array();
  for (const std::string& name : sensor_sources(first)) {
    const auto is_it = [&](const toml::node& one) { return one.value_or("") == name; };
    if (stated != nullptr && std::any_of(stated->begin(), stated->end(), is_it))
      retired.push_back(name);
  }
  toml::table text;
  const auto add = [&text](std::string_view key, toml::array list) {
    if (!list.empty()) text.insert(key, std::move(list));
  };
  add("bank", std::move(banks));
  add("monitors", only_in(names_in(edited, "monitor"), names_in(first, "monitor")));
  add("sensor_sources", only_in(sensor_sources(edited), sensor_sources(first)));
  add("retired_banks", only_in(first_banks, names_in(edited, "bank")));
  add(kRetiredSourcesKey, std::move(retired));
  return text.empty() ? "" : (std::ostringstream() << text).str() + '\n';
}

}  // namespace halvard
