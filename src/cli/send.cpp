#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

#include "base/error.hpp"
#include "cli/cluster_option.hpp"
#include "cli/command.hpp"
#include "shell/process_setup.hpp"
#include "source/pipe.hpp"
#include "source/source.hpp"

namespace halvard::cli {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr size_t kRetainedBytes = size_t{64} << 20;

struct Arguments {
  std::string instrument;
  std::string source;
  bool own_watermarks = false;
  uint32_t wait_seconds = 30;
};

// Any thread may call these. If nobody listens any more, what is buffered is still worth saving.

void write_line(const std::string& line) {
  (void)std::fputs(line.c_str(), stdout);
}

void flush_lines() {
  (void)std::fflush(stdout);
}

void say(const std::string& line) {
  write_line(line);
  flush_lines();
}

void relay(const cluster::Cluster& cluster, const Arguments& arguments) {
  const std::chrono::seconds wait(arguments.wait_seconds);
  Source source(
      cluster, arguments.instrument, arguments.source,
      {.follow_timing = !arguments.own_watermarks,
       .connect_limit = wait,
       .on_outcome = [](const Outcome& outcome) { write_line(source::outcome_line(outcome)); },
       .after_outcomes = flush_lines});
  say(source::ready_line(source.standing()));

  source::BatchReader reader(std::cin);
  std::optional<std::string> failure;
  try {
    while (std::optional<Batch> batch = reader.next()) source.send(std::move(*batch));
  } catch (const Error& error) {
    failure = error.what();
  }
  if (!source.flush(wait)) {
    failure = fmt::format("gave up after {} s: {}", arguments.wait_seconds, source.trouble());
  }
  if (failure) throw Error("{}", *failure);
  if (const SourceTotals totals = source.totals(); totals.lost_batches > 0) {
    throw Error("{} batches with {} events were not saved, the first because {}",
                totals.lost_batches, totals.lost_events, totals.first_loss);
  }
}

Action define(CLI::App& command) {
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("instrument", arguments->instrument)->required();
  command.add_option("source", arguments->source, "Such as timing or bank1")->required();
  command.add_flag("--own-watermarks", arguments->own_watermarks,
                   "For sensors: the input stamps and closes pulses itself");
  command
      .add_option("--wait", arguments->wait_seconds,
                  "Seconds to wait for the cluster, at the start and at the end (default 30)")
      ->check(CLI::Range(1, 1'000'000));
  return [arguments, load = cluster_option(command)] {
    std::ios::sync_with_stdio(false);
    std::signal(SIGPIPE, SIG_IGN);
    // It fails, harmlessly, on what is not a pipe.
    fcntl(STDIN_FILENO, F_SETPIPE_SZ, kPipeBytes);
    shell::retain_freed_memory(kRetainedBytes);
    try {
      relay(load(), *arguments);
    } catch (const Error& error) {
      say(source::failure_line(error.what()));
      throw;
    }
    return 0;
  };
}

const Subcommand kSend("send", "Act as a source, with batches from standard input", define);

}  // namespace
}  // namespace halvard::cli
