#include "pipeline/windows/settings_finder.hpp"

#include "model/instrument/makeup.hpp"
#include "pipeline/ingest/orders/saved_description.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard {
namespace {

constexpr size_t kMaxRememberedSettings = 8;

}  // namespace

void SettingsFinder::remember(const Settings& settings) {
  auto& known = context_.settings;
  if (known.contains(settings.version)) return;
  require_makeups(context_.instrument, settings.revision.parts);
  if (known.size() >= kMaxRememberedSettings) known.erase(known.begin());
  known[settings.version] = std::make_shared<const Settings>(settings);
}

void SettingsFinder::expect_table(const std::string& part, Offset first) {
  if (lacking_for(context_.instrument, source_, {{part, {.table = PixelTable()}}}).empty()) return;
  context_.coming_tables.fetch(*context_.log, context_.instrument.stream_of(kTimingSource), first);
}

Parts SettingsFinder::lacking_in(const Settings& settings) const {
  const Parts& parts = settings.revision.parts;
  return lacking_for(context_.instrument.under(makeup_of(parts)), source_, parts);
}

void SettingsFinder::cancel() {
  reader_.reset();
  fetching_tables_.reset();
}

std::shared_ptr<const Settings> SettingsFinder::find(uint64_t version, Offset at) {
  if (std::exchange(sought_, version) != version) cancel();
  const auto known = context_.settings.find(version);
  if (known != context_.settings.end() && lacking_in(*known->second).empty()) {
    cancel();
    return known->second;
  }
  const auto is_filled = [&] { return filled_ && filled_->version == version; };
  // A fetch of tables has a copy of its settings, so it needs no reader if they are forgotten.
  if (is_filled() || fetching_tables_) return is_filled() ? filled_ : nullptr;
  if (known != context_.settings.end()) {
    reader_.reset();
    find_tables(*known->second, {});
  } else if (!reader_) {
    reader_ = read_records(
        *context_.log,
        {.stream = context_.instrument.stream_of(kTimingSource), .from = at, .on_gone = on_gone_},
        [this](Offset /*offset*/, const Record& record, const auto& /*parts*/) {
          if (!record.settings) return;
          remember(*record.settings);
          if (record.settings->version == sought_) {
            const std::unique_ptr<log::Reader> finished = std::move(reader_);
            find_tables(*record.settings, {});
          }
          on_change_();
        });
  }
  return is_filled() ? filled_ : nullptr;
}

void SettingsFinder::find_tables(Settings settings, const Parts& fetched) {
  TableValues values = context_.coming_tables.values();
  if (filled_) collect_values(filled_->revision.parts, values);
  collect_values(fetched, values);
  for (const auto& [version, known] : context_.settings)
    collect_values(known->revision.parts, values);
  fill_tables(settings.revision.parts, values);
  Parts lacking = lacking_in(settings);
  if (lacking.empty()) {
    remember(settings);
    filled_ = context_.settings[settings.version] = std::make_shared<const Settings>(settings);
    return fetching_tables_.reset();
  }
  const auto done = [this, settings](const Parts& parts) {
    find_tables(settings, parts);
    on_change_();
  };
  fetching_tables_ = fetch_tables(*context_.log, context_.instrument.stream_of(kTimingSource),
                                  std::move(lacking), done, on_gone_);
}

}  // namespace halvard
