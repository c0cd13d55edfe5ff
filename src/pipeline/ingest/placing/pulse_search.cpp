#include "pipeline/ingest/placing/pulse_search.hpp"

#include <algorithm>
#include <utility>

#include "formats/batch.hpp"

namespace halvard::ingest {
namespace {

/// How long live windows wait while a late reading's own pulse is looked for.
constexpr Duration kSearchPatience = 1s;

}  // namespace

PulseSearch::PulseSearch(Env& env, log::Client& log, const Instrument& instrument,
                         const PulseDates& recent, Era era, std::function<void()> on_progress)
    : env_(env),
      log_(log),
      instrument_(instrument),
      recent_(recent),
      era_(era),
      on_progress_(std::move(on_progress)) {}

ClockMeetings PulseSearch::meetings_with(ClockMeetings own, Pulse near) const {
  std::ranges::copy(recent_.meetings_for(near), std::back_inserter(own));
  if (past_) std::ranges::copy(past_->meetings_for(near), std::back_inserter(own));
  return own;
}

std::optional<Position> PulseSearch::find(const ReadingTime& time, Bound bound, Pulse closed) {
  closed_ = closed;
  if (recent_.era() < era_) return Position{Position::kLater};
  if (recent_.era() == era_) {
    const Position position = recent_.find(time, bound);
    // An ingest that has just started may know where timing stands, but no date.
    const bool is_unread = recent_.size() == 0 && closed < recent_.horizon();
    if (position.side != Position::kEarlier && !is_unread) return position;
  }
  std::optional<Position> found = find_in_past(time, bound, closed);
  if (found || std::max(from_, past_->horizon()) >= closed) {
    giving_up_.cancel();
  } else if (!giving_up_.waiting()) {
    giving_up_ = env_.after(kSearchPatience, [this] { give_up_before(closed_); });
  }
  if (found && found->side == Position::kLater && recent_.era() > era_) {
    // No further pulse will come, and nobody knows how long timing went on unheard.
    const Pulse end = std::max(found->pulse, closed);
    found = {Position::kKnown, bound == Bound::kLatest ? end : found->pulse, end,
             found->is_sure && bound == Bound::kEarliest};
  }
  return found;
}

std::optional<Position> PulseSearch::find_in_past(const ReadingTime& time, Bound bound,
                                                  Pulse closed) {
  if (!past_ && recent_.era() == era_) return go_back(recent_, time, bound, closed);
  if (!past_) {
    if (closed < floor_) return Position{Position::kLater};
    read_from(closed);
    return std::nullopt;
  }
  const Position position = past_->find(time, bound);
  if (position.side == Position::kEarlier) return go_back(*past_, time, bound, closed);
  const bool is_level = recent_.era() == era_ && past_->horizon() >= recent_.horizon();
  if (position.side == Position::kKnown || is_level || past_->has_ended()) return position;
  past_->keep_last(1);
  reader_->set_paused(false);
  return std::nullopt;
}

std::optional<Position> PulseSearch::go_back(const PulseDates& dates, const ReadingTime& time,
                                             Bound bound, Pulse closed) {
  const bool is_open = dates.origin() > closed;
  const Pulse floor = is_open || bound == Bound::kClosing ? std::max(closed, floor_) : floor_;
  if (dates.origin() <= floor) return dates.find(time, bound);
  read_from(std::max(dates.count_back(time, bound), floor));
  return std::nullopt;
}

void PulseSearch::read_from(Pulse from) {
  from_ = from;
  past_.emplace(instrument_.pulse_hz, era_);
  const auto on_gone = [this](const std::string& /*sentence*/) {
    give_up_before(from_ < closed_ ? closed_ : kPulseLimit);
  };
  const log::ReadOptions options{.stream = instrument_.stream_of(kTimingSource),
                                 .from = in_era(era_, from),
                                 .on_gone = on_gone};
  reader_ = log_.read(options, [this](const log::Delivery& entry) {
    const std::optional<Record> record = decode<Record>(entry.head);
    if (!record) return;
    past_->follow(*record);
    if (past_->size() > kKeptDates || past_->has_ended()) reader_->set_paused(true);
    on_progress_();
  });
}

void PulseSearch::give_up_before(Pulse floor) {
  on_progress_();
  floor_ = floor;
  past_.reset();
  giving_up_.cancel();
  reader_.reset();
}

void PulseSearch::rest() {
  floor_ = {};
  past_.reset();
  giving_up_.cancel();
  reader_.reset();
}

}  // namespace halvard::ingest
