#include "serve/live/order_feed.hpp"

#include <utility>

#include "model/instrument/makeup.hpp"
#include "serve/api/limits.hpp"

namespace halvard::gateway {

OrderFeed::OrderFeed(Env& env, log::Client& log, const Instrument& instrument,
                     std::function<void()> on_change)
    : env_(env),
      log_(log),
      instrument_(instrument),
      stream_(instrument.stream_of(kTimingSource)),
      on_change_(std::move(on_change)),
      tail_(log, stream_, [this](const log::Delivery& entry) { take(entry); }) {
  tail_.set_lazy(true);
}

void OrderFeed::take(const log::Delivery& entry) {
  std::optional<Record> record = decode<Record>(entry.head);
  if (!record || !record->ordered) return;
  if (*record->ordered == latest_.ordered && era_of(record->closed) == era_of(latest_.at)) return;
  const bool same_settings = record->ordered->settings_version == latest_.ordered.settings_version;
  latest_.ordered = std::move(*record->ordered);
  latest_.at = record->closed;
  if (record->settings) return adopt(std::move(record->settings));
  if (same_settings) return settings_reader_ ? void() : adopt({});
  const auto take_settings = [this](const log::Delivery& holder) {
    adopt(decode<Record>(holder.head).value_or(Record()).settings);
  };
  settings_reader_ = log_.read({.stream = stream_,
                                .from = latest_.ordered.settings_at,
                                .on_gone = [this](const std::string& /*sentence*/) { adopt({}); }},
                               take_settings);
}

void OrderFeed::adopt(std::optional<Settings> settings) {
  if (settings) is_outgrown_ = !knows_makeups(instrument_, settings->revision.parts);
  if (settings && !is_outgrown_)
    latest_.settings = std::make_shared<const Settings>(std::move(*settings));
  const std::unique_ptr<log::Reader> finished = std::move(settings_reader_);
  orders_ = latest_;
  on_change_();
  end_waits();
}

void OrderFeed::set_in_frame_state(Offset end) {
  if (std::exchange(in_frame_state_, end) != end) end_waits();
}

std::shared_ptr<void> OrderFeed::catch_up(bool in_frame_state, std::function<void()> done) {
  tail_.set_lazy(false);
  eager_ = env_.after(kLinger, [this] { tail_.set_lazy(true); });
  const auto wait = std::make_shared<Wait>(Wait{in_frame_state, std::move(done)});
  wait->catching_up = tail_.catch_up([this, weak = std::weak_ptr(wait)] {
    waits_.push_back(weak);
    end_waits();
  });
  return wait;
}

void OrderFeed::end_waits() {
  for (const std::weak_ptr<Wait>& weak : std::exchange(waits_, {})) {
    const std::shared_ptr<Wait> wait = weak.lock();
    if (!wait) continue;
    if (is_outgrown_ || settings_reader_ ||
        (wait->in_frame_state && in_frame_state_ < orders_.ordered.runs_end)) {
      waits_.push_back(wait);
    } else {
      wait->done();
    }
  }
}

}  // namespace halvard::gateway
