#include "pipeline/windows/timing_feed.hpp"

#include <spdlog/spdlog.h>

#include "pipeline/ingest/orders/saved_description.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard {
namespace {

constexpr size_t kMaxRememberedSettings = 8;

}  // namespace

TimingFeed::TimingFeed(Context& context, Pulse from, std::optional<Offset> start,
                       std::function<void()> on_change,
                       std::function<void(Offset, const Record&)> on_record,
                       std::function<void(const std::string&)> on_gone)
    : context_(context),
      on_change_(std::move(on_change)),
      on_record_(std::move(on_record)),
      on_gone_(std::move(on_gone)) {
  restart(from, start);
}

void TimingFeed::restart(Pulse from, std::optional<Offset> start) {
  from_ = from;
  queue_.clear();
  next_gone_ = settings_gone_ = false;
  settings_reader_.reset();
  fetching_tables_.reset();
  log::ReadOptions options{
      context_.instrument.stream_of(kTimingSource), from, {}, true, noting(next_gone_)};
  if (start) options.from = *start;
  reader_ = read_records(
      *context_.log, std::move(options),
      [this](Offset offset, const Record& record, const auto& /*parts*/) { take(offset, record); });
}

const TimedWindow* TimingFeed::front() const {
  return !queue_.empty() && queue_.front().settings ? &queue_.front() : nullptr;
}

bool TimingFeed::is_at_loss() const {
  return queue_.empty() ? next_gone_ : front() == nullptr && settings_gone_;
}

std::function<void(const std::string&)> TimingFeed::noting(bool& gone) {
  return [this, &gone](const std::string& sentence) {
    gone = true;
    on_gone_ ? on_gone_(sentence) : spdlog::error("{}", sentence);
  };
}

TimedWindow TimingFeed::pop() {
  settings_gone_ = false;
  TimedWindow first = std::move(queue_.front());
  queue_.pop_front();
  if (queue_.size() == kMaxQueued / 2) reader_->set_paused(false);
  resolve_settings();
  return first;
}

void TimingFeed::take(Offset offset, const Record& record) {
  next_gone_ = false;
  const bool lacked_settings = !queue_.empty() && front() == nullptr;
  if (record.settings) remember(*record.settings);
  if (record.section && record.section->begin == 0 &&
      !lacking_for(context_.instrument, source_, {{record.section->part, {.table = PixelTable()}}})
           .empty()) {
    context_.coming_tables.fetch(*context_.log, context_.instrument.stream_of(kTimingSource),
                                 offset);
  }
  for (const Window& window : record.windows) {
    if (window.begin >= from_) {
      queue_.push_back({window, nullptr, offset, context_.env.now(), record.received_ns});
    }
  }
  if (queue_.size() >= kMaxQueued) reader_->set_paused(true);
  resolve_settings();
  if (on_record_) on_record_(offset, record);
  if (!record.windows.empty() || lacked_settings) on_change_();
}

void TimingFeed::remember(const Settings& settings) {
  auto& known = context_.settings;
  if (known.contains(settings.version)) return;
  if (known.size() >= kMaxRememberedSettings) known.erase(known.begin());
  known[settings.version] = std::make_shared<const Settings>(settings);
}

void TimingFeed::resolve_settings() {
  if (queue_.empty() || queue_.front().settings) return;
  const Window& window = queue_.front().window;
  if (const auto known = context_.settings.find(window.settings_version);
      known != context_.settings.end()) {
    settings_reader_.reset();
    if (!lacking_for(context_.instrument, source_, known->second->revision.parts).empty()) {
      if (!fetching_tables_) resolve_tables(*known->second, {});
      return;
    }
    fetching_tables_.reset();
    queue_.front().settings = known->second;
  } else if (!settings_reader_ && !fetching_tables_) {
    // A fetch of tables has a copy of its settings, so it needs no reader if they are forgotten.
    settings_reader_ =
        read_records(*context_.log,
                     {.stream = context_.instrument.stream_of(kTimingSource),
                      .from = window.settings_at,
                      .on_gone = noting(settings_gone_)},
                     [this](Offset /*offset*/, const Record& record, const auto& /*parts*/) {
                       if (!record.settings) return;
                       remember(*record.settings);
                       resolve_settings();
                       on_change_();
                     });
  }
}

void TimingFeed::resolve_tables(Settings settings, const Parts& fetched) {
  TableValues values = last_tables_;
  values.merge(context_.coming_tables.values());
  collect_values(fetched, values);
  for (const auto& [version, known] : context_.settings)
    collect_values(known->revision.parts, values);
  fill_tables(settings.revision.parts, values);
  Parts lacking = lacking_for(context_.instrument, source_, settings.revision.parts);
  if (lacking.empty()) {
    last_tables_.clear();
    collect_values(settings.revision.parts, last_tables_);
    remember(settings);
    queue_.front().settings = context_.settings[settings.version] =
        std::make_shared<const Settings>(settings);
    return fetching_tables_.reset();
  }
  const auto done = [this, settings](const Parts& parts) {
    resolve_tables(settings, parts);
    on_change_();
  };
  fetching_tables_ = fetch_tables(*context_.log, context_.instrument.stream_of(kTimingSource),
                                  std::move(lacking), done, noting(settings_gone_));
}

}  // namespace halvard
