// The commands that write and read NeXus files: export, replay and draft.

#include <nlohmann/json.hpp>

#include "adapters/nexus/draft.hpp"
#include "adapters/nexus/export.hpp"
#include "adapters/nexus/replay.hpp"
#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/cli/interrupt.hpp"
#include "ops/cli/progress_bar.hpp"
#include "ops/cli/run_choice.hpp"
#include "ops/cli/user_name.hpp"
#include "pipeline/catalogue/export_note.hpp"
#include "sdk/client/api.hpp"
#include "serve/offline/late.hpp"
#include "serve/offline/run_records.hpp"

namespace halvard::cli {
namespace {

constexpr Duration kRedrawInterval = 100ms;

void note(const std::string& text) {
  fmt::print(stderr, "halvard: {}\n", text);
}

/// Whether `kRedrawInterval` has passed since it last said so.
bool is_due(Instant& last) {
  const Instant now = std::chrono::steady_clock::now();
  if (now < last + kRedrawInterval) return false;
  last = now;
  return true;
}

void print_rate(std::string_view what, uint64_t events, Instant start) {
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
  fmt::print("{}: {} events in {:.2f} s ({:.3g} M events/s)\n", what, events, seconds,
             static_cast<double>(events) / seconds / 1e6);
}

struct ExportOptions : RunChoice {
  std::string output;
  bool no_events = false;
  bool only_late = false;
};

void note_export(const cluster::Cluster& cluster, const ExportOptions& options,
                 const Instrument& instrument, const offline::Run& run,
                 const catalogue::Manifest& manifest) {
  nlohmann::json text = catalogue::note_of(instrument, manifest);
  text["by"] = user_name();
  options.note(cluster, options.only_late ? catalogue::kSupplementNote : catalogue::kExportNote,
               text, &run, [&](catalogue::Record& record) {
                 (options.only_late ? record.supplement_by_hand : record.exported_by_hand) =
                     manifest;
               });
}

int export_run(const cluster::Cluster& cluster, const ExportOptions& options,
               offline::History& history) {
  offline::Run run = options.load(cluster, history);
  offline::judge_by_used_runs(history, run.results);
  const std::atomic<bool>& interrupted = catch_interrupts();
  using enum nexus::ExportedEvents;
  const auto which = options.no_events ? kNone : (options.only_late ? kOnlyLate : kAll);
  const uint64_t total = which == kAll ? run.totals.tallies.saved : 0;
  catalogue::Manifest manifest;
  const Instant start = std::chrono::steady_clock::now();
  {
    ProgressBar bar;
    Instant drawn = start;
    manifest = nexus::export_run(history, run, options.output, which, [&](uint64_t events) {
      if (interrupted) throw Error("interrupted; {} was not written", options.output);
      if (is_due(drawn)) bar.show(events, total, fmt::format("{} events written", events));
    });
  }
  uint64_t late = 0;
  uint64_t on_time = 0;
  for (const auto& [source, held] : manifest.sources) {
    late += held.late;
    on_time += held.events;
  }
  print_rate("wrote " + options.output, on_time + late, start);
  if (on_time < total) {
    note(fmt::format(
        "it lacks {} of the run's {} events, which were deleted before a restore. Its charge and "
        "histograms are the whole run's, and each source's `deleted_pulses` says which to leave "
        "out",
        total - on_time, total));
  }
  if (late > 0) fmt::print("{} of them came late, and are apart from the banks' events\n", late);
  if (const uint64_t lacking = offline::uncounted_late(run.summary, run.late); lacking > 0)
    note(fmt::format("its late part lacks {} events that have yet to be counted", lacking));
  if (!options.no_events) note_export(cluster, options, history.instrument(), run, manifest);
  return 0;
}

Action define_export(CLI::App& command) {
  const auto options = std::make_shared<ExportOptions>();
  options->define_run(command);
  command.add_option("--output", options->output, "The file to write")
      ->required()
      ->type_name("FILE");
  CLI::Option* const no_events = command.add_flag("--no-events", options->no_events,
                                                  "Write only geometry, logs and histograms");
  command
      .add_flag("--only-late", options->only_late,
                "Write those and the late events, to supplement an earlier file")
      ->excludes(no_events);
  options->define_archives(command);
  return [options, load = options->define_cluster(command)] {
    const cluster::Cluster cluster = load();
    return options->read_saved(
        cluster, [&](offline::History& history) { return export_run(cluster, *options, history); });
  };
}

void define_reading(CLI::App& command, nexus::ReadOptions& options) {
  command.add_option("FILE", options.file, "The NeXus event file")
      ->required()
      ->check(CLI::ExistingFile);
  const auto add = [&](const char* name, auto& value, const char* help) {
    return command.add_option(name, value, help)->group("For files that are ambiguous");
  };
  add("--entry", options.entry, "Which NXentry to read");
  add("--time-unit", options.time_unit, "Of event_time_offset: ns, us, ms or s");
  add("--pulse-time-unit", options.pulse_time_unit, "Of event_time_zero: ns, us, ms or s");
  add("--log-time-unit", options.log_time_unit, "Of the logs' times that state none");
  add("--time-zone", options.time_zone, "Of the times that state none: UTC, or such as -05:00");
  add("--charge-unit", options.charge_unit, "Of the charge log: uAh, pC, nC, uC or C");
  add("--spectrum-map", options.spectrum_map,
      "A table of Detector and Spectrum, if events carry spectra")
      ->check(CLI::ExistingFile);
  add("--events", options.events, "The only groups that hold a detector's events")
      ->delimiter(',')
      ->allow_extra_args(false);
  add("--period", options.period, "The period to count; the run is paused for the others");
}

nexus::PresentMasks masks_of(const cluster::Cluster& cluster, const std::string& instrument) {
  const nlohmann::json state =
      client::Api(client::access_to(cluster, instrument), instrument).state();
  nexus::PresentMasks masks{.veto_mask = state["veto_mask"], .version = state["mask_version"]};
  for (const nlohmann::json& range : state["mask"]) masks.mask.push_back({range[0], range[1]});
  return masks;
}

int replay(const cluster::Cluster& cluster, nexus::ReplayOptions options) {
  options.ask_masks = [&] { return masks_of(cluster, options.instrument); };
  const std::atomic<bool>& interrupted = catch_interrupts();
  const Instant start = std::chrono::steady_clock::now();
  Instant drawn = start;
  bool run_told = false;
  std::optional<ProgressBar> bar(std::in_place);
  const nexus::ReplayProgress end =
      nexus::replay(cluster, options, note, [&](const nexus::ReplayProgress& now) {
        if (now.run != kNoRun && !std::exchange(run_told, true)) {
          fmt::print("run {}\n", now.run);
          std::ignore = std::fflush(stdout);
        }
        if (run_told == options.run && is_due(drawn)) {
          bar->show(now.pulses, now.planned_pulses,
                    now.trouble.empty() ? fmt::format("{} events sent", now.events)
                                        : "waiting: " + now.trouble);
        }
        return !interrupted;
      });
  bar.reset();
  print_rate(fmt::format("saved {} pulses from pulse {}", end.pulses, end.first_pulse), end.events,
             start);
  if (end.pulses < end.planned_pulses)
    throw Error("interrupted after {} of {} pulses", end.pulses, end.planned_pulses);
  return 0;
}

Action define_replay(CLI::App& command) {
  const auto options = std::make_shared<nexus::ReplayOptions>();
  define_reading(command, options->read);
  command.add_option("--instrument", options->instrument, "Whose sources to play")
      ->required()
      ->type_name("NAME");
  command.add_flag("--run", options->run, "Put exactly these pulses in a new run");
  command.add_flag("--fast", options->fast, "As fast as it is accepted, not at the pulse rate");
  command.add_flag("--displace", options->displace, "Take the places of live sources");
  command.add_flag("--allow-unknown", options->allow_unknown,
                   "Play it even if most of its pixel ids are unknown");
  command.add_flag("--ignore-masks", options->ignore_masks,
                   "Count the pixels and pulses that the file masks, pauses or vetoes");
  command.add_flag("--ignore-charge", options->ignore_charge, "Give every pulse a charge of 0");
  command.add_flag("--all-periods", options->all_periods,
                   "Play every period, for histograms with a period axis");
  command
      .add_option("--used-pulse", options->used_pulse,
                  "With pulse skipping, one of the file's pulses that is in use, from 0")
      ->check(CLI::Range(0, 1'000'000'000));
  command.add_flag("--ignore-places", options->ignore_places,
                   "Play it even if its places, band, energy or crystal are not the instrument's");
  return [options, load = cluster_option(command)] { return replay(load(), *options); };
}

struct DraftOptions {
  nexus::ReadOptions read;
  std::string name;
  std::string output;
};

Action define_draft(CLI::App& command) {
  const auto options = std::make_shared<DraftOptions>();
  define_reading(command, options->read);
  command.add_option("--output", options->output, "The facility file to write")
      ->required()
      ->type_name("FILE");
  command.add_option("--name", options->name, "The instrument's name (default: the file's own)");
  return [options] {
    nexus::draft(options->read, options->name, options->output, note);
    fmt::print("wrote {}\n", options->output);
    return 0;
  };
}

const Subcommand kExport("export", "Write a run as a NeXus file", define_export);
const Subcommand kReplay("replay", "Play a NeXus event file as an instrument's sources",
                         define_replay);
const Subcommand kDraft("draft", "Draft an instrument description from a NeXus event file",
                        define_draft);

}  // namespace
}  // namespace halvard::cli
