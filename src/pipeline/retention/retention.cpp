#include "pipeline/retention/retention.hpp"

#include <spdlog/spdlog.h>

#include "pipeline/deletion/export_cover.hpp"
#include "pipeline/deletion/landmark_search.hpp"
#include "pipeline/deletion/rules.hpp"
#include "pipeline/exports/handed_files.hpp"
#include "pipeline/exports/run_files.hpp"
#include "pipeline/retention/quota_gate.hpp"
#include "storage/log/record_reader.hpp"

namespace halvard::retention {
namespace {

constexpr Duration kRetentionRound = 1s;
constexpr Duration kFramesPoll = 50ms;
/// A file may be terabytes, so one that has failed is read again ever more seldom.
constexpr Duration kFirstRetry = 5s;
constexpr Duration kLastRetry = std::chrono::hours(1);
constexpr Duration kStepPatience = 120s;
constexpr uint64_t kLeastBytesPerSecond = 10'000'000;
constexpr size_t kMaxFailuresNamed = 5;
constexpr double kQuotaWarning = 0.9;
/// So many deletions of events outside runs are made in the time that those are kept.
constexpr int kStepsPerKeeping = 16;

}  // namespace

Retention::Retention(Env& env, log::Client& log, const log::Roster& roster,
                     const Instrument& instrument, RetentionRule rule, const RuleWatch& hosts,
                     CheckFile check_file)
    : env_(env),
      log_(log),
      instrument_(instrument),
      rule_(rule),
      hosts_(hosts),
      check_file_(std::move(check_file)),
      usage_(env, roster, instrument.name),
      blobs_(blobs::make_client(env, roster)) {
  take_round();
  if (rule_.deletes()) rest({});
}

void Retention::take(RunId run, const catalogue::Record& record) {
  if (!record.summary) return;
  const RunPlan& plan = record.summary->plan;
  Standing standing = standing_of(instrument_, record);
  if (standing == Standing::kEmpty) deleted_.erase(run);
  if (deleted_.contains(run)) standing = Standing::kEmpty;
  if (standing != Standing::kFiled) failures_.erase(run);
  runs_[run] = {{plan.begin, plan.end.value_or(Pulse::max())}, standing};
}

void Retention::take_round() {
  round_ = env_.after(kRetentionRound, [this] { take_round(); });
  if (const std::optional<Usage> now = usage_.usage()) last_usage_ = now;
  const bool is_used_up =
      rule_.quota_bytes > 0 && last_usage_ && last_usage_->own_bytes >= rule_.quota_bytes;
  catch_up_end_ = is_used_up ? catch_up_end(rule_, frames_.frame_state()) : Pulse{};
  if (caught_up_) ages_ = saved_ages_.advance(frames_.frame_state().published);
  if (ages_ == nullptr) return;
  if (rule_.keep_free > 0) {
    ages_->archive_sizes = usage_.merge_sizes(ages_->archive_sizes);
  } else {
    ages_->archive_sizes.clear();
  }
  std::set<RunId> filed;
  for (const auto& [run, known] : runs_) {
    if (known.standing == Standing::kFiled) filed.insert(filed.end(), run);
  }
  // Those whose records have yet to be read keep their age.
  for (const RunId run : ages_->older_than({}).filed) {
    if (!runs_.contains(run)) filed.insert(run);
  }
  const FrameState& state = frames_.frame_state();
  ages_->mark(state.complete_before(), std::move(filed), {state.next, state.published});
  saved_ages_.save();
}

void Retention::rest(Duration time) {
  step_ = env_.after(time, [this] {
    errand_.reset();
    catch_up([this] { find_checkpoint(); });
  });
}

void Retention::catch_up(std::function<void()> then) {
  awaited_ = "the log or the archive";
  overdue_at_ = env_.now() + kStepPatience;
  waiting_ = log_.survey(instrument_.frame_stream(), [this, then = std::move(then)](Offset end) {
    step_ = env_.after({}, [this, end, then] { await_frames(end, then); });
  });
}

void Retention::await_frames(Offset end, const std::function<void()>& then) {
  if (frames_.frame_state().next < end) {
    step_ = env_.after(kFramesPoll, [this, end, then] { await_frames(end, then); });
    return;
  }
  caught_up_ = true;
  if (rule_.keep_outside_runs && !last_run_ && !timing_) ask_timing_for_last_run();
  waiting_ = catalogue_.catch_up([this, then] { step_ = env_.after({}, then); });
}

void Retention::ask_timing_for_last_run() {
  timing_ = read_records(log_,
                         {.stream = instrument_.stream_of(kTimingSource),
                          .from = frames_.frame_state().window_at,
                          .on_gone = [this](const std::string& /*sentence*/) { timing_.reset(); }},
                         [this](Offset /*at*/, const Record& record, const auto& /*parts*/) {
                           if (!record.ordered) return;
                           last_run_ = record.ordered->last_run;
                           timing_.reset();
                         });
}

void Retention::find_checkpoint() {
  if (!rule_.keep_frames || env_.now() < next_bins_) return choose({});
  step_ = blobs_->newest(checkpoint_name(instrument_),
                         [this](uint64_t version) { choose(Offset{version}); });
}

void Retention::choose(Offset checkpoint) {
  const std::optional<Usage> usage = usage_.usage();
  if (ages_ == nullptr || !usage || !catalogue_.index().complete() || !hosts_.is_agreed())
    return rest(kRetentionRound);
  Situation now{rule_,
                *ages_,
                runs_,
                frames_.frame_state(),
                std::max(catalogue_.index().last().newest, last_run_.value_or(kNoRun)),
                lacks_room(rule_, *usage),
                env_.now() >= next_clearing_};
  now.checkpoint = checkpoint;
  now.knows_newest = last_run_.has_value();
  for (const auto& [run, failure] : failures_) {
    if (env_.now() < failure.retry_at) now.passed_over.insert(run);
  }
  Step step = next_step(now);
  at_rest_ = std::holds_alternative<std::monostate>(step);
  if (at_rest_) return rest(kRetentionRound);
  if (const RunId* run = std::get_if<RunId>(&step)) return judge_run(*run, {});
  if (const auto* frames = std::get_if<archive::OffsetRange>(&step)) return expire_bins(*frames);
  auto& clearing = std::get<Clearing>(step);
  order(std::move(clearing.orders), "outside runs",
        [this, pulses = clearing.pulses, last = clearing.is_last] {
          add_range(ages_->cleared, pulses);
          if (last)
            next_clearing_ =
                env_.now() + rule_.keep_outside_runs.value_or(Duration()) / kStepsPerKeeping;
        });
}

void Retention::expire_bins(archive::OffsetRange frames) {
  order({{.entries = frames, .only = instrument_.frame_stream()}}, "", [this, frames] {
    ages_->bins_expired = frames.end;
    next_bins_ = env_.now() + rule_.keep_frames.value_or(Duration()) / kStepsPerKeeping;
  });
}

void Retention::judge_run(RunId run, const Files& checked) {
  const auto go_on = [this, run, checked] {
    step_ = env_.after({}, [this, run, checked] { judge_record(run, checked); });
  };
  search_.emplace(catalogue_.index(), run, 0, go_on);
  go_on();
}

// After each file the record is read afresh, since late events or a reduction may have come.
void Retention::judge_record(RunId run, Files checked) {
  const catalogue::Search::Found* const found = search_.value().poll();
  if (found == nullptr) return;
  const catalogue::Record record = found->record;
  search_.reset();
  if (!record.summary) return fail(run, "its record is lost");
  take(run, record);
  if (runs_.at(run).standing != Standing::kFiled) return rest({});
  for (const catalogue::Manifest& file : exports::files_of(record)) {
    if (rule_.command_stores && exports::is_stored(record, file)) continue;
    if (!checked.emplace(file.path, file.checksum).second) continue;
    awaited_ = "a read of " + file.path;
    overdue_at_ =
        env_.now() + kStepPatience + 1s * static_cast<int64_t>(file.bytes / kLeastBytesPerSecond);
    waiting_ = check_file_(file, [this, run, checked](const std::string& difference) {
      if (!difference.empty()) return fail(run, difference);
      step_ = env_.after({}, [this, run, checked] {
        catch_up([this, run, checked] { judge_run(run, checked); });
      });
    });
    return;
  }
  const RunPlan& plan = record.summary->plan;
  const archive::LateBound late = deletion::late_bound(
      instrument_, plan,
      deletion::cover_of(instrument_, *record.summary, exports::with_own_files(record)),
      frames_.frame_state().late_backlog);
  order(deletion::orders_for_run(plan, {{"", runs_.at(run).pulses}}, late), "", [this, run] {
    spdlog::info("deleted the raw events of run {}, whose file is whole", run);
    failures_.erase(run);
    runs_.at(*deleted_.insert(run).first).standing = Standing::kEmpty;
  });
}

void Retention::fail(RunId run, const std::string& cause) {
  Failure& failure = failures_[run];
  const Duration pause = std::clamp(2 * failure.rest, kFirstRetry, kLastRetry);
  failure = {cause, env_.now() + pause, pause};
  rest({});
}

// The archivers see to the history of orders, and to the run's note.
void Retention::order(std::vector<archive::Deletion> orders, const char* detail,
                      const std::function<void()>& done) {
  if (orders.empty()) {
    done();
    return rest({});
  }
  const archive::Listing listing{env_.random() | 1, detail};
  for (archive::Deletion& one : orders) {
    one.by = "retention";
    one.given_at = frames_.frame_state().published;
    if (!one.takes_bins()) one.listing = listing;
  }
  find_landmarks(std::make_shared<std::vector<archive::Deletion>>(std::move(orders)), 0, done);
}

void Retention::find_landmarks(const Orders& orders, size_t next,
                               const std::function<void()>& done) {
  if (next == orders->size()) return give(*orders, done);
  // The stretches between runs may be thousands, so they share the last one's.
  const bool shared = (*orders)[next].run == kNoRun;
  const size_t end = shared ? orders->size() : next + 1;
  const archive::Deletion& last = (*orders)[end - 1];
  waiting_ = deletion::search_landmark(
      log_, instrument_, deletion::landmark_pulse(last, last.given_at),
      [this, orders, next, end, done](const deletion::Anchor& anchor) {
        if (!anchor.landmark && orders->front().takes_bins()) return rest(kFirstRetry);
        for (size_t index = next; index < end; ++index) anchor.tie((*orders)[index]);
        step_ = env_.after({}, [this, orders, end, done] { find_landmarks(orders, end, done); });
      });
}

void Retention::give(const std::vector<archive::Deletion>& orders,
                     const std::function<void()>& done) {
  waiting_.reset();
  if (!hosts_.is_agreed()) return rest(kRetentionRound);
  errand_.emplace(env_, usage_.holders(), archive::DeleteRequest{instrument_.name, orders},
                  [this, done](bool carried_out) {
                    if (!carried_out) return rest(kFirstRetry);
                    ++deletions_;
                    done();
                    usage_.measure_again();
                    rest(kFramesPoll);
                  });
}

void Retention::add_to(Report& report) const {
  std::map<Standing, size_t> counts;
  for (const auto& [run, known] : runs_) ++counts[known.standing];
  report.metrics["retention_deletions_total"] = static_cast<double>(deletions_);
  report.metrics["retention_filed_runs"] = static_cast<double>(counts[Standing::kFiled]);
  report.metrics["retention_doubtful_runs"] = static_cast<double>(counts[Standing::kDoubtful]);
  report.metrics["retention_failed_files"] = static_cast<double>(failures_.size());
  for (size_t named = 0; const auto& [run, failure] : failures_) {
    if (named++ == kMaxFailuresNamed) break;
    report.problems.push_back(fmt::format(
        "The raw events of run {} are due to go, but are kept: {}. Put its file back, or delete "
        "them yourself with `halvard archive delete`.",
        run, failure.cause));
  }
  if (env_.now() > overdue_at_)
    report.problems.push_back(fmt::format("Nothing expires while it waits for {}.", awaited_));
  if (!last_usage_) return;
  const double used = rule_.quota_bytes == 0 ? 0
                                             : static_cast<double>(last_usage_->own_bytes) /
                                                   static_cast<double>(rule_.quota_bytes);
  report.metrics[kQuotaMetric] = used;
  report.metrics[kCatchUpMetric] = static_cast<double>(id_of(catch_up_end_));
  if (used >= kQuotaWarning) {
    report.problems.push_back(fmt::format(
        "{} has used {:.0f}% of its `quota_gb`. From 100% on, its sources are held back. Raise it, "
        "or use `halvard archive delete`.",
        instrument_.name, 100 * used));
  }
  if (std::optional<Usage> heard = usage_.usage();
      at_rest_ && heard && !heard->silent_bytes && !lacks_room(rule_, *heard)) {
    heard->silent_bytes = 0;
    if (lacks_room(rule_, *heard)) {
      report.problems.push_back(fmt::format(
          "The archives that answer have less than `keep_free_percent` free, but no run of {} goes "
          "early while one is away whose size is not known. Start it, or replace its host.",
          instrument_.name));
    }
  }
  if (at_rest_ && lacks_room(rule_, *last_usage_)) {
    report.problems.push_back(fmt::format(
        "Less than `keep_free_percent` is free, and nothing more of {} can go: {} runs are in no "
        "verified file or still in use, and {} have totals in doubt.",
        instrument_.name, counts[Standing::kNeeded], counts[Standing::kDoubtful]));
  }
}

}  // namespace halvard::retention
