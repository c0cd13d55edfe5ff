#include "storage/archive/deletion_walk.hpp"

#include <algorithm>

#include "formats/source_record.hpp"
#include "formats/summary_stream.hpp"

namespace halvard::archive {

DeletionWalk::Step DeletionWalk::advance(Deletions& all,
                                         const std::optional<log::Ranges>& elsewhere,
                                         const std::function<bool()>& save_holes) {
  if (pass_ == Pass::kBins) return expire_bins(all);
  if (pass_ == Pass::kSummaries) return expire_summaries();
  StreamFiles& files = *ground_->files;
  if (!cursor_) {
    if (writes()) files.secure();
    const std::optional<Chunk> first = files.chunk_for(order_.begin);
    cursor_ = first && first->reach <= order_.begin ? first->offsets.begin : Offset{};
  }
  const std::optional<Extent> extent = files.extent_from(*cursor_);
  if (!extent || (pass_ != Pass::kLateEvents && closed_ >= order_.end)) return Step::kOver;
  if (pass_ == Pass::kLateEvents) {
    if (may_have_late_events(*extent, all)) search(*extent, all);
    cursor_ = extent->offsets.end;
    return Step::kTaken;
  }
  const bool hole = *cursor_ < extent->offsets.begin;
  const OffsetRange offsets = hole ? OffsetRange{*cursor_, extent->offsets.begin} : extent->offsets;

  // Only what follows can show that a hole is inside, so a chunk is judged by that too.
  const std::optional<Extent> following = files.extent_from(offsets.end);
  const Offset next = following ? following->offsets.begin : offsets.end;
  const Pulse reach = files.reach_around({next, next}).second;
  const bool inside = closed_ >= order_.begin && reach <= order_.end && offsets.end < files.end();
  if (hole && inside && writes()) {
    // What it has never seen may have late events, and so is left to repair.
    log::Ranges unseen;
    if (ground_->has_late_events) unseen = log::without({offsets}, ground_->removed);
    if (const log::Ranges doubted = log::in_both(unseen, ground_->maybe_removed);
        !doubted.empty()) {
      if (!elsewhere) return Step::kWaitsForPartners;
      ground_->left_open = log::in_either(ground_->left_open, log::in_both(doubted, *elsewhere));
      unseen = log::without(unseen, log::without(doubted, *elsewhere));
    }
    mark(log::without({offsets}, unseen), reach);
  } else if (!hole && inside && can_go(*extent, all)) {
    ground_->removed = log::in_either(ground_->removed, {offsets});
    const bool is_saved = !ground_->has_late_events || save_holes();
    files.remove(*extent);
    // A full disk may have room now.
    if (!is_saved) save_holes();
    ground_->searched.erase(offsets.begin);
    if (writes()) mark({offsets}, reach);
  } else if (!hole) {
    visit_edge(*extent, all);
  }
  cursor_ = offsets.end;
  return Step::kTaken;
}

DeletionWalk::Step DeletionWalk::expire_bins(const Deletions& all) {
  StreamFiles& files = *ground_->files;
  if (!cursor_) files.secure();
  const std::optional<Extent> extent = files.extent_from(cursor_.value_or(order_.entries.begin));
  if (!extent || extent->offsets.begin >= order_.entries.end) return Step::kOver;
  const auto strip = [&](log::Entry& entry) { return all.strip_bins(ground_->stream, entry); };
  std::vector<log::Entry> entries = files.read_all(extent->offsets);
  if (std::ranges::any_of(entries, strip)) files.rewrite(*extent, strip);
  cursor_ = extent->offsets.end;
  return Step::kTaken;
}

// A summary is read only until the frame stream has its commit, and a checkpoint covers these.
DeletionWalk::Step DeletionWalk::expire_summaries() {
  StreamFiles& files = *ground_->files;
  const std::optional<Extent> extent = files.extent_from(cursor_.value_or(Offset{}));
  if (!extent || extent->offsets.end >= files.end()) return Step::kOver;
  cursor_ = extent->offsets.end;
  if (is_mark(*extent)) return Step::kTaken;
  const auto has_expired = [&](const log::Entry& entry) {
    const std::optional<SummaryHead> head = decode<SummaryHead>(entry.head);
    return entry.deleted > 0 || (head && head->at < order_.entries.end);
  };
  const log::Entry last = files.read_all({*cursor_ - 1, *cursor_}).front();
  if (!has_expired(last)) return Step::kOver;
  if (std::ranges::all_of(files.read_all(extent->offsets), has_expired))
    mark({extent->offsets}, last.reach);
  return Step::kTaken;
}

void DeletionWalk::mark(const log::Ranges& holes, Pulse reach) {
  for (auto [begin, end] : holes) {
    // It takes the place of the mark before it, whose files go once it is secured.
    if (begin > Offset{}) {
      const std::optional<Extent> before = ground_->files->extent_from(begin - 1);
      if (before && before->offsets.end == begin && is_mark(*before)) begin = before->offsets.begin;
    }
    const log::Entry gap{.offset = begin, .reach = reach, .deleted = end - begin};
    ground_->files->replace({&gap, 1});
  }
}

bool DeletionWalk::is_mark(const Extent& extent) {
  const std::vector<log::Entry> first = ground_->files->read(extent.offsets.begin, 1);
  return !first.empty() && first.front().deleted > 0 && first.front().end() >= extent.offsets.end;
}

bool DeletionWalk::can_go(const Extent& extent, Deletions& all) {
  // The mark of an earlier deletion stays, since a crash could leave a hole in its place.
  if (is_mark(extent)) return false;
  // A hole within another chunk could not be told to be inside, and would keep that chunk's file.
  if (ground_->files->is_overlapped(extent.chunk)) return false;
  if (!ground_->has_late_events) return true;
  return std::ranges::all_of(
      ground_->files->read_all(extent.offsets),
      [&](const log::Entry& entry) { return all.claim(ground_->stream, entry); });
}

// It takes out the events of all orders at once, since a chunk may be the edge of hundreds.
void DeletionWalk::visit_edge(const Extent& extent, Deletions& all) {
  StreamFiles& files = *ground_->files;
  for (const log::Entry& first : files.read(extent.offsets.begin, 1)) {
    closed_ = std::max(closed_, decode<Record>(first.head).value_or(Record()).closed);
  }
  if (!writes()) return;
  const auto has_deleted_events = [&] {
    return !log::without({extent.offsets}, ground_->stripped).empty() &&
           std::ranges::any_of(files.read_all(extent.offsets), [&](const log::Entry& entry) {
             return all.covers(ground_->stream, entry);
           });
  };
  // A chunk may also have those events where a later one hides them.
  const bool due = extent.offsets != extent.chunk.offsets || has_deleted_events();
  if (due) {
    files.rewrite(extent, [&](log::Entry& entry) {
      if (!entry.body.empty() && all.claim(ground_->stream, entry))
        all.strip(ground_->stream, entry);
    });
  }
  ground_->stripped = log::in_either(ground_->stripped, {extent.offsets});
  // The last may still grow.
  if (due || extent.offsets.end < files.end()) ground_->edges.insert(extent.chunk.key());
}

bool DeletionWalk::may_have_late_events(const Extent& extent, const Deletions& all) const {
  if (log::without({extent.offsets}, ground_->stripped).empty()) return false;
  const auto found = ground_->searched.find(extent.offsets.begin);
  if (found == ground_->searched.end()) return true;
  const Searched& known = found->second;
  return known.chunk_number != extent.chunk.number || known.offsets != extent.offsets ||
         std::ranges::any_of(all.pending, [&](const Deletion& one) {
           return one.begin < known.late.end && known.late.begin < one.end;
         });
}

void DeletionWalk::search(const Extent& extent, Deletions& all) {
  Searched found{extent.chunk.number, extent.offsets};
  bool due = extent.offsets != extent.chunk.offsets;
  for (const log::Entry& entry : ground_->files->read_all(extent.offsets)) {
    const Record record = decode<Record>(entry.head).value_or(Record());
    if (record.gaps.late == 0 || entry.body.empty()) continue;
    if (all.covers(ground_->stream, entry)) {
      due = true;
    } else {
      found.late = {std::min(found.late.begin, record.pulse),
                    std::max(found.late.end, record.pulse + 1)};
    }
  }
  if (due) visit_edge(extent, all);
  ground_->searched[extent.offsets.begin] = found;
}

}  // namespace halvard::archive
