#include "pipeline/catalogue/editor.hpp"

#include <algorithm>

namespace halvard::catalogue {
namespace {

/// Editors that displace each other rest for a random time, up to a limit that doubles.
constexpr Duration kFirstRestLimit = 50ms;
constexpr Duration kLastRestLimit = 5s;

}  // namespace

Pending Editor::edit(RunId run, Change change, std::function<void(const Record&)> done) {
  return add({run, [change = std::move(change)](Entry& entry,
                                                bool lost) { return change(entry.record, lost); }},
             [done = std::move(done)](const Entry& entry) { done(entry.record); });
}

Pending Editor::replace_late(RunId run, LatePart part, Bytes bins,
                             std::function<void(const Record&)> done) {
  const auto replace = [this, part = std::move(part)](Entry& entry, bool /*lost*/) {
    if (entry.record.late.at != part.at) return false;
    entry.record.late = {index_.value().end(), part.sources};
    return true;
  };
  return add({.run = run, .change = replace, .body = std::move(bins)},
             [done = std::move(done)](const Entry& entry) { done(entry.record); });
}

Pending Editor::attach(RunId run, std::function<bool(Record&, Offset at)> change, Bytes body,
                       std::function<void(const Record&)> done) {
  auto with_offset = [this, change = std::move(change)](Entry& entry, bool lost) {
    return !lost && change(entry.record, index_.value().end());
  };
  return add({.run = run, .change = std::move(with_offset), .body = std::move(body)},
             [done = std::move(done)](const Entry& entry) { done(entry.record); });
}

Pending Editor::drop_lost_reductions(RunId run) {
  const auto drop = [run](Entry& entry, bool /*lost*/) {
    return std::erase(entry.reducing, run) > 0;
  };
  return add({std::nullopt, drop}, [](const Entry& /*entry*/) {});
}

Pending Editor::note_imported(RunId before, std::function<void(RunId)> done) {
  const auto raise = [before](Entry& entry, bool /*lost*/) {
    return std::exchange(entry.imported_before, std::max(entry.imported_before, before)) < before;
  };
  return add({std::nullopt, raise},
             [done = std::move(done)](const Entry& entry) { done(entry.imported_before); });
}

Pending Editor::outdate(std::function<void()> done) {
  const auto raise = [](Entry& entry, bool /*lost*/) {
    ++entry.outdatings;
    return true;
  };
  return add({std::nullopt, raise}, [done = std::move(done)](const Entry& /*entry*/) { done(); });
}

Pending Editor::find_newest(std::function<void(RunId)> done) {
  return add({std::nullopt, [](Entry& /*entry*/, bool /*lost*/) { return false; }},
             [done = std::move(done)](const Entry& entry) { done(entry.newest); });
}

Pending Editor::add(Job job, std::function<void(const Entry&)> done) {
  auto guarded = Pending::guard(std::move(done));
  job.done = std::move(guarded.second);
  jobs_.push_back(std::move(job));
  if (!advancing_.waiting()) advancing_ = env_.after({}, [this] { advance(); });
  return std::move(guarded.first);
}

void Editor::open() {
  const auto on_open = [this](Offset next, const std::optional<log::Entry>& last) {
    committed_ = next;
    index_.emplace(log_, stream_);
    // To write after an entry that it cannot read would drop every earlier run from the index.
    if (last && !index_->add(next - 1, last->head)) index_.reset();
    advance();
  };
  const auto on_committed = [this](Offset end) {
    committed_ = end;
    advance();
  };
  writer_ = log_.write(stream_, {on_open, on_committed, [this] { on_fenced(); }});
}

void Editor::on_fenced() {
  search_.reset();
  index_.reset();
  applied_ = 0;
  longest_rest_ = std::clamp(2 * longest_rest_, kFirstRestLimit, kLastRestLimit);
  const Duration rest = longest_rest_ * static_cast<int64_t>(env_.random() % 100) / 100;
  resting_ = env_.after(rest, [this] { advance(); });
  writer_.reset();
}

void Editor::advance() {
  if (!writer_ && !jobs_.empty() && !resting_.waiting()) open();
  if (!index_) return;
  while (applied_ < jobs_.size() && apply(jobs_[applied_])) ++applied_;
  while (applied_ > 0 && jobs_.front().end <= committed_) {
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    --applied_;
    longest_rest_ = {};
    job.done(job.result);
  }
}

bool Editor::apply(Job& job) {
  const Entry& last = index_.value().last();
  if (!search_) search_.emplace(*index_, job.run.value_or(last.run), 0, [this] { advance(); });
  const Search::Found* found = search_->poll();
  if (found == nullptr) return false;
  Entry& entry = job.result = {.run = search_->run(),
                               .record = found->record,
                               .branches = found->branches,
                               .newest = last.newest,
                               .imported_before = last.imported_before,
                               .newest_if_cancelled = last.newest_if_cancelled,
                               .outdatings = last.outdatings,
                               .reducing = last.reducing};
  if (job.change(entry, found->lost)) {
    if (const std::optional<RunSummary>& summary = entry.record.summary) {
      const RunId begun =
          std::max(entry.newest_begun(), summary->plan.cancelled ? kNoRun : entry.run);
      entry.newest = std::max(entry.newest, entry.run);
      entry.newest_if_cancelled = begun == entry.newest ? std::nullopt : std::optional(begun);
    }
    if (!entry.record.is_being_reduced()) {
      std::erase(entry.reducing, entry.run);
    } else if (std::ranges::count(entry.reducing, entry.run) == 0) {
      entry.reducing.push_back(entry.run);
    }
    const Bytes head = encode(entry);
    index_->add(writer_->append({.wakes = true, .head = head, .body = job.body}), head);
    written_bytes_ += head.size() + job.body.size();
  }
  job.end = index_->end();
  search_.reset();
  return true;
}

std::string Editor::trouble() const {
  if (jobs_.empty()) return {};
  if (search_) return fmt::format("No log node or archiver gives the earlier part of {}.", stream_);
  if (!writer_) return fmt::format("Another process keeps taking over stream {}.", stream_);
  std::string cause = writer_->trouble();
  if (!cause.empty() || index_) return cause;
  return fmt::format("The last entry of {} is malformed, or from a newer release.", stream_);
}

}  // namespace halvard::catalogue
