// One job of an exporter, in a process of its own: HDF5 may crash, and its disk may hang.

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <mutex>
#include <thread>

#include "adapters/nexus/automatic_file.hpp"
#include "ops/cli/run_choice.hpp"
#include "ops/cli/verdict_note.hpp"
#include "pipeline/catalogue/export_note.hpp"
#include "pipeline/exports/messages.hpp"
#include "platform/process_setup.hpp"
#include "serve/offline/late.hpp"

namespace halvard::cli {
namespace {

/// A larger file is not written again for its late events.
constexpr uint64_t kMaxRewrittenEvents = 100'000'000;
/// Several jobs run at once, beside the cluster's own processes.
constexpr uint64_t kMaxJobSumsBytes = uint64_t{128} << 20;
constexpr int kJobNiceness = 5;
constexpr unsigned kTidyingSeconds = 10;

struct JobOptions : RunChoice {
  uint32_t exporter = 0;
  bool amends = false;
  std::string instead_of;
  bool is_supplement = false;
};

/// The hidden file that the job is writing. Another exporter may have finished the run's file and
/// tidied up already, so a job that is called off must not leave it behind.
struct BegunFile {
  /// Held until the file exists, so that it is not made just after it was removed.
  std::mutex mutex;
  std::filesystem::path path;
};

BegunFile& begun_file() {
  // It outlives `main`, as the thread that uses it may.
  static auto* const file = new BegunFile;  // NOLINT(*-owning-memory)
  return *file;
}

/// The exporter holds the other end of the standard input for as long as it wants the job.
void end_with_exporter() {
  std::thread([] {
    for (char ignored = 0; ::read(STDIN_FILENO, &ignored, 1) < 0 && errno == EINTR;) {
    }
    // The disk may hang.
    ::alarm(kTidyingSeconds);
    const std::scoped_lock lock(begun_file().mutex);
    ::unlink(begun_file().path.c_str());
    ::_exit(1);
  }).detach();
}

void give_way_to_frames() {
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_BATCH, &none);
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kJobNiceness);
}

std::string why_without_events(const Instrument& instrument, const offline::Run& run) try {
  if (run.deleted_by) return fmt::format("they were deleted by {}", *run.deleted_by);
  offline::refuse_if_lost(instrument, run);
  return {};
} catch (const Error& loss) {
  return loss.what();
}

/// A file is not written again for events that it lists already, so its late part must have them.
void require_late_counted(const offline::Run& run) {
  if (const uint64_t left = offline::uncounted_late(run.summary, run.late); left > 0)
    throw Error("{} of its late events have yet to be counted", left);
}

/// The run is read after the file. What comes late only grows, unless a restore takes it back.
bool has_undone_news(const std::filesystem::path& file, const cluster::Cluster& cluster,
                     const JobOptions& options, offline::History& history) {
  const std::optional<nexus::Label> label = nexus::read_label(file);
  const auto has_late = [](const auto& source) { return source.second.late > 0; };
  if (!label ||
      (label->doubts == 0 && label->results == 0 && std::ranges::none_of(label->sources, has_late)))
    return false;
  const offline::Run run = options.load(cluster, history);
  if (label->identity != nexus::identity_of(history.instrument(), run)) return false;
  return label->doubts > amount_of_late_doubt(run.summary) ||
         label->results > run.results.changes ||
         std::ranges::any_of(label->sources, [&run](const auto& source) {
           return source.second.late + source.second.late_deleted >
                  offline::known_late(run, source.first).events;
         });
}

nlohmann::json recount_for_file(offline::History& history, const offline::Run& run) {
  const Instant start = std::chrono::steady_clock::now();
  const recount::Sums sums = recount::count_run(
      history, run, run.summary.histograms, [](uint64_t /*events*/) {}, kMaxJobSumsBytes);
  const recount::Verdict verdict =
      recount::compare(history.instrument(), run, sums, recount::count_late(history, run));
  return verdict_note(run.summary.plan.id, verdict,
                      to_seconds(std::chrono::steady_clock::now() - start));
}

/// The file of a deleted run whose record has none, as after a restore.
std::optional<exports::Outcome> find_forgotten_file(const cluster::Cluster& cluster,
                                                    const JobOptions& options,
                                                    offline::History& history,
                                                    const offline::Run& run) {
  const nexus::AutomaticFile file(cluster.facility.instrument(options.instrument), run, false,
                                  options.exporter);
  std::optional<nexus::AutomaticFile::Found> found = file.find_fullest(run);
  if (!found) return std::nullopt;
  // Those that are still there go into a supplement, since the file's may be undone ones.
  for (auto& [source, held] : found->manifest.sources) {
    const uint64_t gone = offline::read_late(history, run, source, [](const auto&... /*batch*/) {});
    held = {held.events, std::min(held.late, gone), 0, offline::known_late(run, source).reach};
  }
  return exports::Outcome{.manifest = found->manifest, .found = found->held};
}

/// A file that cannot be written again stays the run's, so the record must say what it is now.
std::optional<exports::Outcome> restate_grown_file(const Instrument& instrument,
                                                   const offline::Run& run) {
  for (const bool is_supplement : {false, true}) {
    for (const catalogue::Manifest& file : is_supplement ? run.supplements : run.files) {
      const auto found =
          file.automatic ? nexus::AutomaticFile::find_grown(instrument, run, file) : std::nullopt;
      if (!found) continue;
      return exports::Outcome{.manifest = found->manifest,
                              .is_supplement = is_supplement,
                              .found = found->held,
                              .restates = true};
    }
  }
  return std::nullopt;
}

exports::Outcome write_run_file(const cluster::Cluster& cluster, const JobOptions& options,
                                RunChoice::Saved saved) {
  offline::History& history = saved.history;
  const auto is_undone = [&](const std::filesystem::path& file) {
    return has_undone_news(file, cluster, options, history);
  };
  const bool renews = !options.instead_of.empty();
  if (renews && !is_undone(options.instead_of)) return {.is_left = true};
  offline::Run run = options.load(cluster, history);
  // They come and go, and a second try must give the same bytes.
  run.reductions.clear();
  const bool is_first = !options.amends && !renews;
  if (is_first && run.deleted_by) {
    if (auto found = find_forgotten_file(cluster, options, history, run)) return *found;
  }
  const std::string lack =
      is_first && run.remainder ? "" : why_without_events(history.instrument(), run);
  if (lack.empty()) require_late_counted(run);
  const auto restated = lack.empty() ? std::nullopt : restate_grown_file(history.instrument(), run);
  if (restated && renews) return *restated;
  exports::Outcome outcome;
  auto which = nexus::ExportedEvents::kAll;
  if (options.is_supplement ||
      (options.amends && (!lack.empty() || run.totals.tallies.saved > kMaxRewrittenEvents))) {
    which = nexus::ExportedEvents::kOnlyLate;
    outcome.is_supplement = true;
  } else if (!lack.empty()) {
    if (renews) return {.is_left = true};
    which = nexus::ExportedEvents::kNone;
    outcome.without_events = lack;
  }
  const nexus::AutomaticFile file(cluster.facility.instrument(options.instrument), run,
                                  outcome.is_supplement, options.exporter);
  std::unique_lock making(begun_file().mutex);
  begun_file().path = file.partial();
  std::future<nlohmann::json> recounting;
  const auto begin_recount = [&](uint64_t /*events*/) {
    if (making) making.unlock();
    // Not before the file has been begun, since it cannot be called off.
    if (which != nexus::ExportedEvents::kAll || run.remainder || recounting.valid()) return;
    recounting = std::async(std::launch::async, [&] { return recount_for_file(history, run); });
  };
  outcome.manifest = nexus::export_partial(history, run, file.partial(), which, begin_recount);
  begin_recount(0);
  // Without all its late events a run cannot be recounted, but what is left still needs its file.
  const auto lacks_late = [](const auto& source) { return source.second.late_deleted > 0; };
  if (recounting.valid() && std::ranges::none_of(outcome.manifest.sources, lacks_late)) {
    const nlohmann::json verdict = recounting.get();
    outcome.manifest.recounted = verdict["equal"];
    outcome.recount = catalogue::text_of_note(verdict);
  }
  outcome.manifest.automatic = true;
  if (options.amends && outcome.is_supplement) {
    if (auto first = file.find_first_with_all(run, outcome.manifest))
      return {.manifest = first->manifest, .found = first->held};
  }
  // The job comes again for its supplement.
  if (restated) return *restated;
  outcome.manifest.path = file.publish(outcome.manifest, is_undone);
  return outcome;
}

/// Looking at the directories costs a busy disk a gigabyte of reads, so that comes second.
exports::Outcome write_run_file(const cluster::Cluster& cluster, const JobOptions& options) {
  if (auto archivers =
          offline::archivers_of(cluster, cluster.facility.instrument(options.instrument))) {
    try {
      return write_run_file(cluster, options, options.open(cluster, std::move(*archivers)));
    } catch (const Error& error) {
      spdlog::info("trying the log and the archive on this host, after: {}", error.what());
    }
  }
  return write_run_file(cluster, options, options.open(cluster));
}

Action define_export_job(CLI::App& command) {
  const auto options = std::make_shared<JobOptions>();
  options->define_run(command);
  command.add_option("--exporter", options->exporter)->required();
  command.add_flag("--amends", options->amends);
  command.add_option("--instead-of", options->instead_of);
  command.add_flag("--supplement", options->is_supplement);
  return [options, load = options->define_cluster(command)] {
    shell::start_logging(fmt::format("{}/export-of-{}", options->instrument, options->run));
    end_with_exporter();
    give_way_to_frames();
    exports::Outcome outcome;
    try {
      outcome = write_run_file(load(), *options);
    } catch (const std::exception& error) {
      outcome.error = error.what();
    }
    fmt::print("{}", encode(outcome).text());
    return 0;
  };
}

const Subcommand kExportJob("export-job", "", define_export_job);

}  // namespace
}  // namespace halvard::cli
