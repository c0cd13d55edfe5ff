#include "storage/archive/history_check.hpp"

#include <spdlog/spdlog.h>

#include "model/shares/stripe_names.hpp"

namespace halvard::archive {
namespace {

/// So many tries, spread over a stretch, have found nothing to compare before it is given up.
constexpr size_t kMaxMisses = 128;

}  // namespace

void HistoryCheck::advance(std::optional<Offset> log_end) {
  log_end_ = log_end;
  const std::optional<OffsetRange> kept = stream_.feed->kept();
  if (done_ || step_.waiting() || !kept) return;
  const Offset top = std::min(differs_.value_or(end_), kept->end);
  const log::Ranges open = log::in_both(log::gaps(unknown_, {proven_, top}), stream_.files.held());
  const log::Ranges in_log = log::in_both(open, {*kept});
  if (!in_log.empty()) return try_one_of(in_log, top);
  asked_log_ = true;
  const log::Ranges at_partners = log::in_both(open, stream_.partners.held_by_any());
  if (!at_partners.empty()) return try_one_of(at_partners, top);
  if (open.empty() || stream_.partners.settled()) conclude(*kept);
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
    if (!reply && ours.deleted == 0) return;
    if (!reply || reply->empty()) return note_no_verdict({offset, ours.end()});
    const log::Entry& theirs = reply->front();
    const Pulse reach = std::min(ours.reach, theirs.reach);
    if (ours.deleted == 0 && theirs.deleted == 0) {
      return note_verdict(offset, !differ(ours, theirs), reach);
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

void HistoryCheck::conclude(OffsetRange kept) {
  // The log has only now written entries that this archive had deleted already.
  if (!differs_ && log_end_ && proven_ <= *log_end_ && *log_end_ < kept.end && kept.end < end_) {
    differs_ = kept.end;
  }
  if (needs_waymarks(kept)) return ask_waymarks();
  if (!differs_) {
    uncontested_ = kept.begin;
    done_ = kept.end >= end_;
    return;
  }
  // The log keeps its last entry. So if even its first differs, the histories parted before that,
  // and nothing can be taken on trust. Pieces can, since each is read by its checksum.
  const bool stripe = pieces::is_stripe(stream_.name);
  if (!stripe && *differs_ <= kept.begin) return set_aside(proven_);
  // Of what is not proven, it keeps what nobody else can give. Had the log trimmed entries of a new
  // history, a partner would have them.
  log::Ranges at_partners = stream_.partners.held_by_any();
  // Each would otherwise give its mark up for the other's, and those pieces would seem lost.
  if (stripe) at_partners = log::without(at_partners, deleted_by_both_);
  const log::Ranges obtainable = log::in_either(at_partners, {{kept.begin, Offset::max()}});
  const log::Ranges only_here = log::gaps(obtainable, {proven_, *differs_});
  const auto has_shown = [](const Holding& word) { return !word.checking; };
  needs_partners_ = !only_here.empty() && !stripe && !stream_.partners.all_but(has_shown).empty();
  if (!needs_partners_) set_aside(only_here.empty() ? proven_ : only_here.back().end);
}

// A partner that agrees proves nothing unless its own entries go on to the log's.
bool HistoryCheck::needs_waymarks(OffsetRange kept) const {
  if (differs_ || asked_waymarks_ || end_ > kept.begin || pieces::is_stripe(stream_.name))
    return false;
  return proven_ < end_ || log::run_end(stream_.partners.held_by_any(), end_) <= kept.begin;
}

void HistoryCheck::ask_waymarks() {
  waymarks_.find_stranger(step_, [this](const std::optional<log::Entry>& stranger) {
    asked_waymarks_ = !stranger;
    if (!stranger) return advance(log_end_);
    proven_ = std::min(proven_, stranger->offset);
    reaches_[stranger->offset] = stranger->reach;
    set_aside(stranger->offset);
  });
}

void HistoryCheck::set_aside(Offset from) {
  Context& context = stream_.context;
  uncontested_ = from;
  const auto first = reaches_.lower_bound(from);
  const Pulse reach = first == reaches_.end() ? Pulse::max() : first->second;
  stream_.deleter.forget_after(from == Offset{} ? Pulse{} : reach);
  const Path aside = context.directory->set_aside() / std::to_string(context.started_ns);
  step_ = attempt(
      context.env,
      [directory = context.directory, &files = stream_.files, from, reach,
       to = stream_directory(aside, stream_.name), instrument = stream_.instrument.name,
       frames = stream_.name == stream_.instrument.frame_stream()] {
        if (frames) remove_finish_marks(*directory, instrument, {from, Offset::max()});
        files.set_aside(from, reach, to);
      },
      [this, from, aside](const std::string& failure) {
        if (!failure.empty()) return spdlog::error("{}", failure);
        spdlog::warn("entries {} to {} of {} are of another history, and are now in {}", from,
                     end_ - 1, stream_.name, aside.string());
        done_ = true;
      });
}

}  // namespace halvard::archive
