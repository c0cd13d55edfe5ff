#include "storage/archive/history_check.hpp"

#include <spdlog/spdlog.h>

#include "model/shares/stripe_names.hpp"

namespace halvard::archive {
namespace {

/// So many tries, spread over a stretch, have found nothing to compare before it is given up.
constexpr size_t kMaxMisses = 128;

/// One that stands for the deleted pieces with which `offsets` begin. It blocks.
log::Entry mark_for_first_of(StreamFiles& files, OffsetRange offsets, Pulse reach) {
  log::Entry mark{.offset = offsets.begin};
  while (mark.offset + mark.deleted < offsets.end) {
    const std::vector<log::Entry> next = files.read(mark.offset + mark.deleted, 1);
    if (next.empty() || !next.front().body.empty()) break;
    mark.reach = std::min(next.front().reach, reach);
    mark.deleted = std::min(next.front().end(), offsets.end) - mark.offset;
  }
  return mark;
}

/// Whether the stream grows only after the timing stream has. A source saves nothing before its
/// join is committed there, whereas frames can be made from entries that the copy had.
bool follows_timing(const Stream& stream) {
  for (SourceIndex source = 0; source < stream.instrument.sources.size(); ++source) {
    if (stream.name == stream.instrument.stream_of(source)) return true;
  }
  return pieces::is_stripe(stream.name);
}

}  // namespace

void HistoryCheck::advance(std::optional<Offset> log_end) {
  log_end_ = log_end;
  watch_timing();
  const std::optional<OffsetRange> kept = stream_.feed->kept();
  if (done_ || step_.waiting() || !kept) return;
  const Offset top = std::min(differs_.value_or(end_), kept->end);
  const log::Ranges open = log::in_both(log::gaps(unknown_, {proven_, top}), stream_.files.held());
  const log::Ranges in_log = log::in_both(open, {*kept});
  if (!in_log.empty()) return try_one_of(in_log, top);
  if (log_end_ && *log_end_ < end_ && !last_) return read_last();
  const OffsetRange released{std::max(proven_, marks_end_), std::min(top, kept->begin)};
  if (released.begin < released.end && waymarks_.may_mark(log::in_both(open, {released})))
    return ask_waymarks(released);
  asked_log_ = true;
  const log::Ranges at_partners = log::in_both(open, stream_.partners.held_by_any());
  if (!at_partners.empty()) return try_one_of(at_partners, top);
  if (open.empty() || stream_.partners.settled() || stream_.partners.has_listened())
    conclude(*kept);
}

void HistoryCheck::try_one_of(const log::Ranges& candidates, Offset top) {
  if (misses_ >= kMaxMisses) {
    misses_ = 0;
    unknown_ = log::in_either(unknown_, candidates);
    return;
  }
  const OffsetRange widest =
      std::ranges::max(candidates, {}, [](const OffsetRange& one) { return one.end - one.begin; });
  const Offset offset = !differs_ && candidates.back().end == top
                            ? top - 1
                            : widest.begin + (widest.end - widest.begin) / 2;
  const auto own = std::make_shared<std::vector<log::Entry>>();
  step_ =
      stream_.context.env.offload([directory = stream_.context.directory, &files = stream_.files,
                                   offset, own] { *own = files.read(offset, 1); },
                                  [this, offset, own] { compare(offset, *own); });
}

void HistoryCheck::compare(Offset offset, const std::vector<log::Entry>& own) {
  if (own.empty()) return note_no_verdict({offset, offset + 1});
  if (const std::optional<bool> same = stream_.feed->recognises(own.front())) {
    return note_verdict(offset, *same, own.front().reach);
  }
  stream_.fetch({offset, offset + 1}, step_, [this, offset, ours = own.front()](const auto& reply) {
    // A partner that has hidden or given up its copy is about to say so.
    const bool is_released = offset < stream_.feed->kept().value_or(OffsetRange()).begin;
    if (is_released ? !reply || reply->empty() : !reply && ours.deleted == 0) return;
    if (!reply || reply->empty()) return note_no_verdict({offset, ours.end()});
    const log::Entry& theirs = reply->front();
    const Pulse reach = std::min(ours.reach, theirs.reach);
    if (ours.deleted == 0 && theirs.deleted == 0) {
      return note_verdict(offset, mark_of(stream_.name, ours) == mark_of(stream_.name, theirs),
                          reach);
    }
    if (ours.deleted > 0 && theirs.deleted > 0) {
      deleted_by_both_ = log::in_either(deleted_by_both_, {{std::max(ours.offset, theirs.offset),
                                                            std::min(ours.end(), theirs.end())}});
    }
    reaches_[offset] = reach;
    note_no_verdict({offset, std::max(ours.end(), theirs.end())});
  });
}

void HistoryCheck::note_verdict(Offset offset, bool same, Pulse reach) {
  if (same) {
    proven_ = offset + 1;
  } else {
    differs_ = offset;
    has_rival_ = true;
    reaches_[offset] = reach;
    uncontested_ = {};
  }
  misses_ = 0;
  advance(log_end_);
}

void HistoryCheck::note_no_verdict(OffsetRange offsets) {
  unknown_ = log::in_either(unknown_, {offsets});
  ++misses_;
  advance(log_end_);
}

void HistoryCheck::watch_timing() {
  timing_went_on_ = timing_went_on_ || stream_.deleter.has_forked();
  if (done_ || timing_went_on_) {
    timing_watch_.reset();
  } else if (last_ && !timing_watch_) {
    timing_watch_.emplace(stream_.context.log, stream_.instrument,
                          follows_timing(stream_) ? received_ns_of(last_->head) : 0,
                          [this] { timing_went_on_ = true; });
  }
}

// Until then, the log that was started may be the wrong one, and nothing is moved. Timing answers
// for all streams, since a source may stay away for good. But only the stream's own new entries
// tell which deletions without a landmark are undone, and those would take its new events.
bool HistoryCheck::has_gone_on(OffsetRange kept) const {
  if (!log_end_ || !last_) return false;
  const auto lacks_landmark = [](const Deletion& one) {
    return !one.landmark && (one.begin < one.end || one.summary);
  };
  return *log_end_ < kept.end || stream_.feed->has_later_record(*last_) ||
         (timing_went_on_ && std::ranges::none_of(stream_.deleter.deletions().all, lacks_landmark));
}

void HistoryCheck::conclude(OffsetRange kept) {
  // An archive takes only committed entries, so those that the log lacked at the start are undone.
  if (has_gone_on(kept) && proven_ <= *log_end_ && *log_end_ < differs_.value_or(end_)) {
    differs_ = log_end_;
    has_rival_ = false;
    uncontested_ = {};
  }
  if (!differs_) {
    uncontested_ = std::min(kept.begin, log_end_.value_or(Offset::max()));
    done_ = kept.end >= end_;
    return;
  }
  const bool stripe = pieces::is_stripe(stream_.name);
  log::Ranges at_partners = stream_.partners.held_by_any();
  // Each would otherwise give its mark up for the other's, and those pieces would seem lost.
  if (stripe) at_partners = log::without(at_partners, deleted_by_both_);
  const log::Ranges obtainable = log::in_either(at_partners, {{kept.begin, Offset::max()}});
  const log::Ranges only_here =
      log::in_both(log::gaps(obtainable, {proven_, *differs_}), stream_.files.held());
  // Had the log given up other entries in their place, two archives would have those.
  const auto has_shown = [](const Holding& word) { return !word.checking; };
  needs_partners_ =
      !only_here.empty() && stream_.partners.all_but(has_shown).size() >= log::kArchiveCopies;
  if (needs_partners_) return;
  // A restored log has its last entry, though not its last piece. So if even the first that others
  // have differs, this archive never went on from that copy, and nothing can be taken on trust.
  const bool is_foreign =
      has_rival_ && !stripe && !only_here.empty() && !log::contains(obtainable, *differs_ - 1);
  set_aside(only_here.empty() || is_foreign ? proven_ : only_here.back().end);
}

void HistoryCheck::ask_waymarks(OffsetRange offsets) {
  waymarks_.compare(offsets, step_, [this, offsets](const Waymarks::Findings& found) {
    marks_end_ = offsets.end;
    if (found.known) proven_ = *found.known + 1;
    if (found.stranger) {
      differs_ = found.stranger->offset;
      has_rival_ = false;
      reaches_[*differs_] = found.stranger->reach;
      uncontested_ = {};
    }
    advance(log_end_);
  });
}

void HistoryCheck::read_last() {
  const auto own = std::make_shared<std::vector<log::Entry>>();
  step_ = stream_.context.env.offload(
      [directory = stream_.context.directory, &files = stream_.files, last = end_ - 1, own] {
        *own = files.read(last, 1);
      },
      [this, own] {
        last_ = log::Entry{.head = own->empty() ? Bytes() : own->front().head};
        advance(log_end_);
      });
}

void HistoryCheck::set_aside(Offset from) {
  Context& context = stream_.context;
  uncontested_ = from;
  const auto first = reaches_.lower_bound(from);
  const Pulse reach = first == reaches_.end() ? Pulse::max() : first->second;
  stream_.deleter.forget_after(from == Offset{} ? Pulse{} : reach);
  if (follows_timing(stream_)) stream_.deleter.note_fork();
  const Path aside = context.directory->set_aside() / std::to_string(context.started_ns);
  const OffsetRange unproven{from, pieces::is_stripe(stream_.name) ? differs_.value() : from};
  const auto mark = std::make_shared<log::Entry>();
  step_ = attempt(
      context.env,
      [directory = context.directory, &files = stream_.files, from, reach, unproven, mark,
       to = stream_directory(aside, stream_.name), instrument = stream_.instrument.name,
       frames = stream_.name == stream_.instrument.frame_stream()] {
        if (frames) remove_finish_marks(*directory, instrument, {from, Offset::max()});
        *mark = mark_for_first_of(files, unproven, reach);
        files.set_aside(from, reach, to);
      },
      [this, from, aside, mark](const std::string& failure) {
        if (!failure.empty()) return spdlog::error("{}", failure);
        spdlog::warn("entries {} to {} of {} are of another history, and are now in {}", from,
                     end_ - 1, stream_.name, aside.string());
        stream_.unproven_mark = *mark;
        done_ = true;
      });
}

}  // namespace halvard::archive
