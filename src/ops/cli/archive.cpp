#include "ops/cli/archive_delete.hpp"
#include "ops/cli/archive_losses.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/supervisor/first_descriptions.hpp"

namespace halvard::cli {
namespace {

Action define_archive(CLI::App& command) {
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
  remove
      .add_flag("--abandon-backfills", options->abandon_backfills,
                "Go on if full disks keep the run's backfills from being done")
      ->needs(run);
  remove.add_flag("--yes", options->yes, "Do not ask");

  CLI::App& check = *command.add_subcommand(
      "check", "Say what has fewer than two copies, and which pulses and runs have lost all");
  check.add_option("NAME", options->instrument, "The instrument")->required();

  CLI::App& write_off = *command.add_subcommand(
      "write-off", "Go on without what has lost every copy, so that its runs can finish");
  write_off.add_option("NAME", options->instrument, "The instrument")->required();
  write_off.add_flag("--yes", options->yes, "Do not ask");

  return [options, &remove, &check, for_delete = cluster_option(remove),
          for_check = cluster_option(check), for_write_off = cluster_option(write_off)] {
    std::optional<shell::Scratch> folder;
    const auto load = [&](const auto& named) {
      return cluster::with_hosts_makeups(named(), folder);
    };
    if (remove.parsed()) return delete_events(load(for_delete), *options);
    return check.parsed() ? check_copies(load(for_check), *options)
                          : write_off_losses(load(for_write_off), *options, options->yes);
  };
}

const Subcommand kArchive("archive", "Look after the archive of raw events", define_archive);

}  // namespace
}  // namespace halvard::cli
