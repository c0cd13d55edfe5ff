#include "archive/messages.hpp"
#include "archive/stream_files.hpp"
#include "base/error.hpp"
#include "cli/archive_delete.hpp"
#include "cli/cluster_option.hpp"
#include "cli/known_runs.hpp"
#include "frames/summary_stream.hpp"
#include "recount/ask_archivers.hpp"
#include "recount/entries.hpp"

namespace halvard::cli {
namespace {

/// How often the archivers that answer have a stream's entries.
struct Copies {
  log::Ranges once;
  log::Ranges twice;
};

std::map<std::string, Copies> count_copies(shell::RealEnv& env, const cluster::Cluster& cluster,
                                           const Instrument& instrument) {
  const std::vector<Address> archivers = cluster.facility.addresses("archiver");
  std::map<Address, Bytes> replies =
      recount::ask_archivers(env, archivers, Packet::of(archive::HoldingsRequest{instrument.name}));
  if (replies.empty()) throw Error("no archiver answers");
  std::map<std::string, Copies> streams;
  for (const Address& archiver : archivers) {
    const auto reply = decode<archive::HoldingsReply>(replies[archiver]);
    if (!reply) fmt::print("{} does not answer, so its copies are not counted.\n", archiver);
    for (const archive::Holding& holding : reply.value_or(archive::HoldingsReply()).holdings) {
      Copies& copies = streams[holding.stream];
      copies.twice = log::in_either(copies.twice, log::in_both(copies.once, holding.held));
      copies.once = log::in_either(copies.once, holding.held);
    }
  }
  return streams;
}

/// The frame stream has all that old summaries had.
bool holds_runs_data(const Instrument& instrument, const std::string& stream) {
  return stream != instrument.catalogue_stream() && stream != summary_stream(instrument);
}

/// The pulses that the entries of a hole may have told about, by the entries on both sides.
PulseRange pulses_of(recount::History& history, const std::string& stream,
                     store::OffsetRange hole) {
  const auto entry_at = [&](Offset offset) {
    return history.read(stream, offset, offset + 1).front();
  };
  PulseRange pulses{{}, entry_at(hole.end).reach};
  if (hole.begin == Offset{}) return pulses;
  const log::Entry before = entry_at(hole.begin - 1);
  pulses.begin = stream == history.instrument().frame_stream()
                     ? before.reach
                     : recount::head_of<Record>(before, stream).closed;
  return pulses;
}

std::string runs_in(const std::vector<RunPlan>& plans, PulseRange pulses) {
  std::vector<RunId> runs;
  for (const RunPlan& plan : plans) {
    if (plan.begin < pulses.end && plan.end.value_or(Pulse::max()) > pulses.begin) {
      runs.push_back(plan.id);
    }
  }
  return runs.empty() ? "no run" : fmt::format("run {}", fmt::join(runs, ", "));
}

int check_copies(const cluster::Cluster& cluster, const RunChoice& choice) {
  const Instrument& instrument = cluster.facility.instrument(choice.instrument);
  shell::RealEnv env("archive-check", cluster.network());
  std::vector<std::pair<std::string, store::OffsetRange>> holes;
  bool sound = true;
  for (const auto& [stream, copies] : count_copies(env, cluster, instrument)) {
    // Later entries are still in the log.
    const auto before_last = [](const log::Ranges& ranges) {
      return log::gaps(ranges, {Offset{}, ranges.empty() ? Offset{} : ranges.back().end});
    };
    for (const store::OffsetRange& hole : before_last(copies.once))
      holes.emplace_back(stream, hole);
    const log::Ranges single =
        copies.twice.empty() ? copies.once : log::in_both(before_last(copies.twice), copies.once);
    if (single.empty()) continue;
    fmt::print("{} entries of {} are in only one archive.\n", log::size_of(single), stream);
    sound = false;
  }
  if (holes.empty()) {
    if (sound) fmt::print("Nothing of {} is missing from the archives.\n", instrument.name);
    return sound ? 0 : 1;
  }
  recount::History history = choice.history(cluster);
  for (const auto& [stream, hole] : holes) {
    fmt::print("Entries {} to {} of {} are in no archive", hole.begin, hole.end - 1, stream);
    if (holds_runs_data(instrument, stream)) {
      const PulseRange pulses = pulses_of(history, stream, hole);
      fmt::print(": pulses {} up to {}", pulses.begin, pulses.end);
    }
    fmt::print(".\n");
  }
  const std::vector<RunPlan> plans = KnownRuns(env, cluster, instrument).plans();
  for (const auto& [stream, hole] : holes) {
    if (!holds_runs_data(instrument, stream)) continue;
    fmt::print("{} is incomplete for {}.\n", stream,
               runs_in(plans, pulses_of(history, stream, hole)));
  }
  return 1;
}

Action define(CLI::App& command) {
  const auto options = std::make_shared<DeleteOptions>();
  command.require_subcommand(1);

  CLI::App& remove = *command.add_subcommand("delete", "Delete raw events for good");
  remove.add_option("NAME", options->instrument, "The instrument")->required();
  CLI::App& which = *remove.add_option_group("Which events")->require_option(1);
  CLI::Option* const run =
      which.add_option("--run", options->run, "Those of a run that has been stopped")
          ->check(CLI::PositiveNumber)
          ->type_name("ID");
  which.add_flag("--outside-runs", options->outside_runs, "All so far that are in no run");
  remove
      .add_flag("--with-lead-in", options->lead_in,
                "Also delete the events between the previous run and this one")
      ->needs(run);
  remove.add_flag("--yes", options->yes, "Do not ask");

  CLI::App& check = *command.add_subcommand(
      "check", "Say what has fewer than two copies, and which pulses and runs have lost all");
  check.add_option("NAME", options->instrument, "The instrument")->required();

  return
      [options, &remove, for_delete = cluster_option(remove), for_check = cluster_option(check)] {
        return remove.parsed() ? delete_events(for_delete(), *options)
                               : check_copies(for_check(), *options);
      };
}

const Subcommand kArchive("archive", "Look after the archive of raw events", define);

}  // namespace
}  // namespace halvard::cli
