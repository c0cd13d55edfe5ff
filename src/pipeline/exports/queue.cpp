#include "pipeline/exports/queue.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"
#include "runtime/back_off.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::exports {
namespace {

/// Late events seldom come alone.
constexpr Duration kLateGathering = 2s;
constexpr Duration kFirstRetry = 250ms;
constexpr Duration kLongestRunRest = 30s;
constexpr Duration kLongestCommonRest = 4s;
/// A job is reported if it takes this much longer than its events explain.
constexpr double kJobPatienceS = 30;
constexpr double kLeastEventsPerSecond = 5e6;
/// Of all jobs under way, in events. A pixel or a bin takes as much memory as several.
constexpr uint64_t kMaxWeight = 256'000'000;
constexpr uint64_t kPixelWeight = 8;

}  // namespace

Queue::Size Queue::size_of(const catalogue::Record& record) const {
  const RunSummary& run = record.summary.value();
  Size size;
  for (const Tallies& source : run.exposure.tallies) size.events += source.saved;
  for (const HistogramSpan& span : run.histograms) {
    // Otherwise this process is about to be replaced by one that knows the new banks.
    if (span.spec.makeup <= instrument_.makeup)
      size.bins += shape_of(instrument_, span.spec).size();
  }
  return size;
}

void Queue::take(RunId run, const catalogue::Record& record) {
  looks_.erase(run);
  if (const std::optional<Job> job = job_for(instrument_, record))
    return want(*job, size_of(record));
  const std::optional<NewestFile> file = newest_file_of(record);
  if (file && wanted_.contains(run) && wanted_.at(run).job.instead_of == file->path) return;
  if (wanted_.erase(run) > 0) advance_soon();
  if (file) look_at(run, *file, size_of(record));
}

// A restore takes a record back, but not its file.
void Queue::look_at(RunId run, const NewestFile& file, Size size) {
  const auto changed = std::make_shared<bool>();
  const Job job{.run = run, .instead_of = file.path, .is_supplement = file.is_supplement};
  looks_[run] = env_.offload_in(
      "looks", [changed, file, has_changed = has_changed_] { *changed = has_changed(file); },
      [this, changed, job, size] {
        if (*changed) want(job, size);
        looks_.erase(RunId{job.run});
      });
}

void Queue::want(const Job& job, Size size) {
  const auto [place, is_new] = wanted_.try_emplace(job.run);
  Wanted& wanted = place->second;
  wanted.job = job;
  if (!is_new) return;
  wanted.size = size;
  wanted.is_fresh = job.run > newest_ && !job.amends && job.instead_of.empty();
  newest_ = std::max(newest_, job.run);
  wanted.at = env_.now() + (job.amends ? kLateGathering : Duration{});
  advance_soon();
}

uint64_t Queue::weight_of(const Wanted& wanted) const {
  // Events pass through, so only so many count. But all the bins are held at once.
  const uint64_t flowing =
      std::clamp(wanted.size.events + kPixelWeight * pixel_count(instrument_),
                 kMaxWeight / (wanted.is_fresh ? kMaxLightJobs : kMaxJobs), kMaxWeight / kMaxJobs);
  return std::clamp(kPixelWeight * wanted.size.bins, flowing, kMaxWeight);
}

void Queue::advance_soon() {
  if (!advancing_.waiting()) advancing_ = env_.after({}, [this] { advance(); });
}

void Queue::advance() {
  const Instant now = env_.now();
  Instant wake_at = Instant::max();
  uint64_t weight = 0;
  std::deque<std::pair<RunId, Wanted*>> line;
  for (auto& [run, wanted] : wanted_) {
    if (wanted.writing) {
      weight += weight_of(wanted);
    } else if (!wanted.noting.waiting()) {
      line.emplace(wanted.is_fresh ? line.begin() : line.end(), run, &wanted);
    }
  }
  for (const auto& [run, wanted] : line) {
    const bool rests = run != wanted_.begin()->first || wanted->tries > 0;
    if (const Instant due = rests ? std::max(wanted->at, rested_at_) : wanted->at; due > now) {
      wake_at = std::min(wake_at, due);
      continue;
    }
    weight += weight_of(*wanted);
    if (weight > kMaxWeight) return;
    wanted->at = now;
    wanted->writing = start_(wanted->job, std::bind_front(&Queue::finish, this, wanted->job));
  }
  if (wake_at != Instant::max()) waking_ = env_.after(wake_at - now, [this] { advance(); });
}

void Queue::finish(const Job& job, const Outcome& outcome) {
  const RunId run = job.run;
  Wanted& wanted = wanted_.at(run);
  advance_soon();
  if (outcome.is_left) {
    // Late events may have come meanwhile.
    if (wanted.job.instead_of.empty()) return wanted.writing.reset();
    wanted_.erase(run);
    return;
  }
  wanted.is_fresh = false;
  wanted.at = env_.now() + doubled(kFirstRetry, wanted.tries++, kLongestRunRest);
  const bool is_repeat = std::exchange(wanted.error, outcome.error) == outcome.error;
  if (outcome.error.empty()) {
    failures_ = 0;
    rested_at_ = {};
    ++files_;
    bytes_ += outcome.manifest.bytes;
    if (!outcome.recount.empty() && !outcome.manifest.recounted) different_ = run;
  } else {
    rested_at_ = env_.now() + doubled(kFirstRetry, failures_++, kLongestCommonRest);
    if (!is_repeat) spdlog::error("the file of run {} was not written: {}", run, outcome.error);
  }
  if (outcome.error.empty() || !is_repeat) {
    wanted.noting = editor_.edit(
        run,
        [&instrument = instrument_, job, outcome, time_ns = label_ns(env_)](
            catalogue::Record& record, bool /*lost*/) {
          return record_outcome(instrument, job, outcome, time_ns, record);
        },
        [this, run](const catalogue::Record& record) {
          // A newer record may have been taken already, so this one must not end the wish. The
          // newest comes to `take` in any case.
          if (!job_for(instrument_, record)) wanted_.at(run).at = env_.now() + kLateGathering;
          advance_soon();
        });
  }
  wanted.writing.reset();
}

void Queue::add_to(Report& report) const {
  uint64_t troubled = 0;
  for (const auto& [run, wanted] : wanted_) {
    const double seconds = wanted.writing ? to_seconds(env_.now() - wanted.at) : 0;
    const bool is_slow =
        seconds > kJobPatienceS + static_cast<double>(wanted.size.events) / kLeastEventsPerSecond;
    if ((wanted.error.empty() && !is_slow) || ++troubled > 1) continue;
    report.problems.push_back(
        is_slow ? fmt::format("The file of run {} has been under way for {:.0f} s.", run, seconds)
                : fmt::format("The file of run {} is not written, and is tried again: {}", run,
                              wanted.error));
  }
  if (troubled > 1)
    report.problems.push_back(fmt::format("{} earlier runs lack their files too.", troubled - 1));
  if (different_ != kNoRun) {
    report.problems.push_back(fmt::format(
        "The raw events of run {} do not give its totals; check it with `halvard recount`.",
        different_));
  }
  report.metrics[kTroubledRunsMetric] = static_cast<double>(troubled);
  report.metrics["export_waiting_runs"] = static_cast<double>(wanted_.size());
  report.metrics["exported_files_total"] = static_cast<double>(files_);
  report.metrics["exported_bytes_total"] = static_cast<double>(bytes_);
}

}  // namespace halvard::exports
