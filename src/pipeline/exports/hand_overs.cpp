#include "pipeline/exports/hand_overs.hpp"

#include <spdlog/spdlog.h>

#include "runtime/back_off.hpp"
#include "runtime/wall_clock_uses.hpp"

namespace halvard::exports {
namespace {

constexpr size_t kMaxHandOvers = 4;
constexpr Duration kFirstHandingRetry = 250ms;
constexpr Duration kLongestHandingRest = 30s;
constexpr Duration kLongestCommonHandingRest = 4s;
/// A command is reported after this and the time for its file's bytes, and ended after ten times
/// that.
constexpr Duration kHandingPatience = 60s;
constexpr uint64_t kLeastHandedBytesPerSecond = 10'000'000;

}  // namespace

void HandOvers::take(RunId run, const catalogue::Record& record) {
  if (!next_to_hand(record, stores_)) {
    // The other exporter may have done it. Its turn in the line then finds nothing to do.
    failures_.erase(run);
    return;
  }
  if (!wanted_.emplace(run, 0).second) return;
  queue(run, run > newest_ ? Instant::min() : env_.now());
  newest_ = std::max(newest_, run);
}

void HandOvers::queue(RunId run, Instant at) {
  line_.emplace(at, run);
  advance_soon();
}

void HandOvers::advance_soon() {
  advancing_ = env_.after({}, [this] { advance(); });
}

void HandOvers::advance() {
  while (!line_.empty() && errands_.size() < kMaxHandOvers) {
    const auto [at, run] = *line_.begin();
    if (const Instant due = at == Instant::min() ? at : std::max(at, rested_at_);
        due > env_.now()) {
      advancing_ = env_.after(due - env_.now(), [this] { advance(); });
      return;
    }
    line_.erase(line_.begin());
    errands_[run] = {.since = env_.now(),
                     .patience = kHandingPatience,
                     .editing = editor_.edit(
                         run, [](catalogue::Record& /*record*/, bool /*lost*/) { return false; },
                         std::bind_front(&HandOvers::begin, this, run))};
  }
}

void HandOvers::begin(RunId run, const catalogue::Record& record) {
  const std::optional<FileToHand> next = next_to_hand(record, stores_);
  if (!next) {
    wanted_.erase(run);
    failures_.erase(run);
    advance_soon();
    errands_.erase(run);
    return;
  }
  Errand& errand = errands_.at(run);
  errand.patience += 1s * static_cast<int64_t>(next->file.bytes / kLeastHandedBytesPerSecond);
  const auto end = std::bind_front(&HandOvers::finish, this, run, next->file);
  errand.running = start_(record, *next, end);
  errand.giving_up =
      env_.after(10 * errand.patience, [end] { end(Ending{"it took too long, and was ended"}); });
}

void HandOvers::finish(RunId run, const catalogue::Manifest& file, const Ending& ending) {
  Instant again = Instant::min();
  if (ending.error.empty()) {
    failures_.erase(run);
    wanted_.at(run) = failures_in_a_row_ = 0;
    rested_at_ = {};
  } else {
    failures_[run] = ending.error + (ending.output.empty() ? "" : ": " + ending.output);
    if (wanted_.at(run) == 0)
      spdlog::error("'after_export' has failed for run {}: {}", run, failures_.at(run));
    again = env_.now() + doubled(kFirstHandingRetry, wanted_.at(run)++, kLongestHandingRest);
    rested_at_ =
        env_.now() + doubled(kFirstHandingRetry, failures_in_a_row_++, kLongestCommonHandingRest);
  }
  const auto change = [file, error = ending.error, stores = stores_, time_ns = label_ns(env_)](
                          catalogue::Record& record, bool lost) {
    if (lost || !next_to_hand(record, stores)) return false;
    return error.empty() ? record_handing(file, stores, time_ns, record)
                         : record_failed_handing(error, record);
  };
  Errand& errand = errands_.at(run);
  errand.giving_up.cancel();
  errand.editing = editor_.edit(run, change, [this, run, again](const catalogue::Record& /*now*/) {
    // The run may have more files, or a newer one.
    queue(run, again);
    errands_.erase(RunId{run});
  });
  const std::shared_ptr<void> ended = std::move(errand.running);
}

void HandOvers::add_to(Report& report) const {
  if (!failures_.empty()) {
    const auto& [run, cause] = *failures_.rbegin();
    report.problems.push_back(fmt::format(
        "'after_export' fails for run {}{}, and is tried again: {}", run,
        failures_.size() > 1 ? fmt::format(" and {} others", failures_.size() - 1) : "", cause));
  }
  for (const auto& [run, errand] : errands_) {
    if (const Duration taken = env_.now() - errand.since; taken > errand.patience) {
      report.problems.push_back(fmt::format(
          "'after_export' has been under way for {:.0f} s for run {}.", to_seconds(taken), run));
    }
  }
  report.metrics["after_export_waiting_runs"] = static_cast<double>(wanted_.size());
  report.metrics["after_export_failing_runs"] = static_cast<double>(failures_.size());
}

}  // namespace halvard::exports
