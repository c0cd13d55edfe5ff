#include "pipeline/ingest/timeline/timing_feed.hpp"

#include <utility>

namespace halvard::ingest {
namespace {

constexpr Duration kFeedCheckInterval = 1s;

}  // namespace

TimingFeed::TimingFeed(Env& env, log::Client& log, std::string stream, OnEntry on_entry)
    : env_(env), log_(log), stream_(std::move(stream)), on_entry_(std::move(on_entry)) {
  follow();
  checking_ = env_.after(kFeedCheckInterval, [this] { check(); });
}

std::unique_ptr<log::Reader> TimingFeed::read_from_end(
    std::function<void(log::Delivery)> on_entry) {
  return log_.read({.stream = stream_, .from = Pulse::max(), .lazy = true}, std::move(on_entry));
}

void TimingFeed::follow() {
  reader_ = read_from_end([this](const log::Delivery& entry) {
    if (last_ && entry.offset <= *last_) return;
    const bool skips = last_ && entry.offset > *last_ + 1;
    last_ = entry.offset;
    moved_ = true;
    behind_ = false;
    scout_.reset();
    on_entry_(entry, skips);
  });
}

/// After an outage of the log both readers wake together, so the first is given a whole interval.
void TimingFeed::check() {
  checking_ = env_.after(kFeedCheckInterval, [this] { check(); });
  if (std::exchange(moved_, false) || !last_) return;
  if (std::exchange(behind_, false)) {
    scout_.reset();
    follow();
  } else if (!scout_) {
    scout_ = read_from_end([this](const log::Delivery& entry) {
      if (entry.offset <= *last_ || std::exchange(behind_, true)) return;
      checking_ = env_.after(kFeedCheckInterval, [this] { check(); });
    });
  }
}

}  // namespace halvard::ingest
