#include "storage/archive/deleter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "formats/summary_stream.hpp"
#include "model/shares/stripe_names.hpp"
#include "runtime/wall_clock_uses.hpp"
#include "storage/archive/deletion_summary.hpp"

namespace halvard::archive {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kPartnersPoll = 100ms;
/// One step reads and writes a chunk at most.
constexpr Duration kStepStalledAfter = 15s;
/// In each stream. A backup that changes none of these and fills no hole goes unnoticed.
constexpr size_t kEdgesKept = 256;

bool has_gained_old_entries(const log::Ranges& now, const log::Ranges& then) {
  const log::Ranges gained = log::without(now, then);
  return !gained.empty() && (then.empty() || gained.front().begin < then.back().end);
}

bool has_other_versions(const StreamFiles& files, const std::map<Chunk::Key, uint64_t>& sizes) {
  return std::ranges::any_of(sizes, [&](const auto& size) {
    return files.bytes_of(size.first).value_or(size.second) != size.second;
  });
}

/// A chunk that has several short runs lies inside none of their orders, but inside one of these.
std::vector<Deletion> joined(const std::vector<Deletion>& orders, const Deletions& known,
                             const std::string& stream) {
  std::vector<Deletion> stretches;
  for (const Deletion& order : orders) {
    const bool is_in_last = !stretches.empty() && stretches.back().begin <= order.begin &&
                            order.end <= stretches.back().end;
    if (is_in_last || order.end <= order.begin) continue;
    const auto [begin, end] = known.stretch_around(order, stream);
    stretches.push_back({.begin = begin, .end = end});
  }
  return stretches;
}

}  // namespace

struct Deleter::Job {
  std::shared_ptr<Directory> directory;
  std::shared_ptr<Grounds> grounds;
  std::string instrument;
  Deletions deletions;
  /// Each with its stream.
  std::deque<std::pair<std::string, DeletionWalk>> walks;
  bool begun = false;
  bool waits = false;
  bool finished = false;
  uint64_t freed_bytes = 0;
  /// Those of frames and summaries.
  Grounds without_events;
  /// The keys of those that were pending when it was made.
  std::set<decltype(Deletion().key())> orders;

  void save() const { save_deletions(*directory->files, directory->path, instrument, deletions); }

  /// So that the next process can tell them from entries that are lost.
  bool save_with_holes() try {
    for (const auto& [stream, ground] : *grounds) {
      if (deletions.removed && ground.has_late_events)
        (*deletions.removed)[stream] = ground.removed;
    }
    save();
    return true;
  } catch (const std::system_error& error) {
    spdlog::warn("{}; deleting goes on, to make room", error.what());
    return false;
  }

  void advance(const std::optional<log::Ranges>& elsewhere) {
    if (!std::exchange(begun, true)) {
      for (auto& [stream, ground] : *grounds) ground.stripped.clear();
      // Only this thread knows, since writes may have been queued.
      std::erase_if(walks,
                    [](auto& walk) { return walk.second.ground().files->written().empty(); });
      directory->ballast.release();
      save_with_holes();
    } else if (walks.empty()) {
      deletions.pending.clear();
      deletions.removed.emplace();
      for (auto& [stream, ground] : *grounds) {
        ground.maybe_removed = ground.left_open;
        ground.removed = log::without(ground.removed, ground.files->held());
        while (ground.edges.size() > kEdgesKept) ground.edges.erase(ground.edges.begin());
        deletions.walked[stream] = ground.files->held();
        std::map<Chunk::Key, uint64_t>& sizes = deletions.edges[stream] = {};
        for (const Chunk::Key& edge : ground.edges) {
          if (const auto bytes = ground.files->bytes_of(edge)) sizes[edge] = *bytes;
        }
      }
      save();
      finished = true;
    } else {
      DeletionWalk& walk = walks.front().second;
      const StreamFiles& files = *walk.ground().files;
      const uint64_t before = files.bytes();
      const DeletionWalk::Step step =
          walk.advance(deletions, elsewhere, [this] { return save_with_holes(); });
      waits = step == DeletionWalk::Step::kWaitsForPartners;
      if (step == DeletionWalk::Step::kOver) walks.pop_front();
      freed_bytes += before - std::min(before, files.bytes());
    }
  }
};

Deleter::Deleter(Env& env, log::Client& log, std::shared_ptr<Directory> directory,
                 const Instrument& instrument, const std::vector<std::string>& streams,
                 Elsewhere elsewhere)
    : env_(env),
      log_(log),
      directory_(std::move(directory)),
      instrument_(instrument),
      elsewhere_(std::move(elsewhere)),
      deletions_(load_deletions(*directory_->files, directory_->path, instrument.name)),
      digest_(deletions_.digest()) {
  if (deletions_.pending.empty() && !deletions_.removed) deletions_.removed.emplace();
  for (const std::string& stream : streams) {
    StreamFiles& files = *directory_->streams.now().at(stream);
    DeletionWalk::Ground& ground =
        (*grounds_)[stream] = {stream, &files, !pieces::is_stripe(stream)};
    if (deletions_.removed) {
      ground.removed = (*deletions_.removed)[stream];
    } else {
      ground.maybe_removed = {{Offset{}, files.end()}};
    }
    for (const auto& [edge, bytes] : deletions_.edges[stream]) ground.edges.insert(edge);
    if (!deletions_.all.empty() &&
        (!ground.removed.empty() ||
         has_gained_old_entries(files.held(), deletions_.walked[stream]) ||
         has_other_versions(files, deletions_.edges[stream]))) {
      restored_.insert(stream);
    }
  }
  due_ = !deletions_.pending.empty() || !restored_.empty();
  for (const Deletion& one : deletions_.all) {
    if (one.landmark) unchecked_.insert(*one.landmark);
  }
  check_next();
}

// A list is of one history, so the latest landmark that is present answers for all before it.
void Deleter::check_next() {
  using Finding = log::LandmarkCheck::Finding;
  check_.reset();
  earlier_check_.reset();
  timing_watch_.reset();
  if (checked()) return due_ ? start() : void();
  const log::Landmark latest = *unchecked_.rbegin();
  check_.emplace(
      log_, instrument_.stream_of(kTimingSource), latest, [this, latest](Finding finding) {
        if (finding == Finding::kBeyondEnd && !forked_) {
          timing_watch_.emplace(log_, instrument_, deletions_.saved_ns, [this] { note_fork(); });
          return check_before(latest);
        }
        if (finding == Finding::kAbsent || finding == Finding::kBeyondEnd) {
          forget([&latest](const Deletion& one) { return one.landmark == latest; });
        }
        unchecked_.erase(latest);
        if (finding == Finding::kPresent) unchecked_.clear();
        check_next();
      });
}

void Deleter::check_before(log::Landmark later) {
  const auto after = unchecked_.lower_bound(later);
  if (after == unchecked_.begin()) return;
  const log::Landmark next = *std::prev(after);
  earlier_check_.emplace(log_, instrument_.stream_of(kTimingSource), next,
                         [this, next](log::LandmarkCheck::Finding finding) {
                           if (finding != log::LandmarkCheck::Finding::kPresent)
                             return check_before(next);
                           present_ = next;
                         });
}

std::vector<Deletion> Deleter::proven() const {
  std::vector<Deletion> orders;
  for (const Deletion& one : deletions_.all) {
    if (!one.landmark || (!checked() && one.landmark > present_)) continue;
    orders.push_back(one);
    // Listing it would make the timing stream go on, in a log that may be the wrong one.
    if (!checked()) orders.back().listing.reset();
  }
  return orders;
}

DeleteReply Deleter::progress() const {
  DeleteReply reply{checked() && !busy(), freed_bytes_, failure_};
  if (!checked()) reply.failure = "it has not found its earlier deletions in the log's history yet";
  if (busy() && env_.now() - working_since_ > kStepStalledAfter)
    reply.failure = "its disk has stalled";
  return reply;
}

void Deleter::add(const std::vector<Deletion>& deletions) {
  bool any = false;
  for (const Deletion& one : deletions) any = deletions_.add(one) || any;
  if (any) on_change();
}

void Deleter::forget_after(Pulse pulse) {
  forget([pulse](const Deletion& one) { return !one.landmark && one.end > pulse; });
}

void Deleter::note_fork() {
  if (!std::exchange(forked_, true) && !checked()) check_next();
}

void Deleter::forget(const std::function<bool(const Deletion&)>& undone) {
  std::erase_if(deletions_.pending, undone);
  if (std::erase_if(deletions_.all, undone) > 0) on_change();
}

void Deleter::on_change() {
  digest_ = deletions_.digest();
  due_ = true;
  if (checked() && !busy()) start();
}

void Deleter::start() {
  due_ = false;
  deletions_.saved_ns = label_ns(env_);
  const auto job = std::make_shared<Job>(Job{directory_, grounds_, instrument_.name, deletions_});
  for (const Deletion& order : deletions_.pending) job->orders.insert(order.key());
  std::vector<Deletion> every;
  if (!restored_.empty()) {
    for (const Deletion& one : deletions_.all)
      std::ranges::copy(unfolded(one), std::back_inserter(every));
    std::ranges::copy_if(deletions_.pending, std::back_inserter(every), [&](const Deletion& one) {
      return !std::ranges::binary_search(deletions_.all, one.key(), {}, &Deletion::key);
    });
  }
  using Pass = DeletionWalk::Pass;
  for (const Pass pass : {Pass::kRemove, Pass::kRewrite, Pass::kLateEvents}) {
    for (auto& [stream, ground] : *grounds_) {
      std::vector<Deletion> orders;
      for (const Deletion& order : restored_.contains(stream) ? every : deletions_.pending) {
        if (order.begin != order.end && order.applies_to(stream)) orders.push_back(order);
      }
      if (pass == Pass::kRewrite) orders = joined(orders, deletions_, stream);
      if (pass == Pass::kLateEvents) {
        if (orders.empty() || !ground.has_late_events) continue;
        orders = {std::ranges::min(orders, {}, &Deletion::begin)};
      }
      for (const Deletion& order : orders) {
        job->walks.emplace_back(stream, DeletionWalk(ground, order, pass));
      }
    }
  }
  for (const auto& [stream, pass] : {std::pair(instrument_.frame_stream(), Pass::kBins),
                                     std::pair(summary_stream(instrument_), Pass::kSummaries)}) {
    const auto found = directory_->streams.now().find(stream);
    if (found == directory_->streams.now().end()) continue;
    DeletionWalk::Ground& ground = job->without_events[stream] = {stream, found->second.get()};
    for (const Deletion& order : restored_.empty() ? deletions_.pending : every) {
      if (order.takes_bins()) job->walks.emplace_back(stream, DeletionWalk(ground, order, pass));
    }
  }
  step(job);
}

void Deleter::step(const std::shared_ptr<Job>& job) {
  std::optional<log::Ranges> elsewhere;
  if (job->begun && !job->walks.empty()) elsewhere = elsewhere_(job->walks.front().first);
  working_since_ = env_.now();
  working_ = attempt(
      env_, [job, elsewhere] { job->advance(elsewhere); },
      [this, job](const std::string& failure) {
        freed_bytes_ += std::exchange(job->freed_bytes, 0);
        deletions_.late_batches = job->deletions.late_batches;
        if (!failure.empty()) {
          if (std::exchange(failure_, failure) != failure) spdlog::error("deleting: {}", failure);
          working_ = env_.after(kRetryDelay, [this] { start(); });
        } else if (job->waits) {
          working_ = env_.after(kPartnersPoll, [this, job] { step(job); });
        } else {
          job->finished ? finish(*job) : step(job);
        }
      });
}

void Deleter::finish(const Job& job) {
  failure_.clear();
  restored_.clear();
  deletions_.walked = job.deletions.walked;
  deletions_.edges = job.deletions.edges;
  deletions_.removed.emplace();
  std::erase_if(deletions_.pending,
                [&](const Deletion& one) { return job.orders.contains(one.key()); });
  due_ ? start() : watch_open_holes();
}

void Deleter::watch_open_holes() {
  watching_ = env_.after(kRetryDelay, [this] {
    if (busy()) return;
    bool any_open = false;
    for (auto& [stream, ground] : *grounds_) {
      if (ground.left_open.empty()) continue;
      log::Ranges& open = ground.left_open;
      ground.maybe_removed = open = log::without(open, ground.files->held());
      any_open = true;
      if (log::without(open, elsewhere_(stream).value_or(open)).empty()) continue;
      open.clear();
      restored_.insert(stream);
    }
    if (!restored_.empty()) return start();
    if (any_open) watch_open_holes();
  });
}

}  // namespace halvard::archive
