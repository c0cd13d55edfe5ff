#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <iostream>
#include <thread>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "platform/process_setup.hpp"
#include "sdk/source/pipe.hpp"
#include "sdk/source/source.hpp"

namespace halvard::cli {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr size_t kRetainedBytes = size_t{64} << 20;
constexpr Duration kStatusInterval = 20ms;

struct Arguments {
  std::string instrument;
  std::string source;
  bool own_watermarks = false;
  uint32_t wait_seconds = 30;
  size_t buffer_bytes = Source::Options().buffer_bytes;
  std::string spool;
  uint64_t spool_bytes = Source::Options().spool_bytes;
  bool status = false;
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

/// Writes a line whenever the source's status has changed, for as long as it lives.
class StatusWriter {
 public:
  explicit StatusWriter(const Source& source)
      : thread_([&source, ended = end_.get_future()] {
          source::SourceStatus said;
          do {
            const SourceTotals totals = source.totals();
            const source::SourceStatus status{source.trouble(), totals.sent_batches,
                                              totals.buffered_bytes, totals.spooled_bytes};
            if (status != std::exchange(said, status)) say(source::status_line(status));
          } while (ended.wait_for(kStatusInterval) == std::future_status::timeout);
        }) {}
  ~StatusWriter() { end_.set_value(); }
  StatusWriter(const StatusWriter&) = delete;
  StatusWriter& operator=(const StatusWriter&) = delete;

 private:
  std::promise<void> end_;
  std::jthread thread_;
};

void relay(const cluster::Cluster& cluster, const Arguments& arguments) {
  const std::chrono::seconds wait(arguments.wait_seconds);
  Source source(cluster, arguments.instrument, arguments.source,
                {.buffer_bytes = arguments.buffer_bytes,
                 .follow_timing = !arguments.own_watermarks,
                 .connect_limit = wait,
                 .on_outcome =
                     [](const Outcome& outcome) {
                       // Of what earlier lives spooled, only the losses are news.
                       if (outcome.number > 0 || outcome.fate != Outcome::kSaved)
                         write_line(source::outcome_line(outcome));
                     },
                 .after_outcomes = flush_lines,
                 .spool = arguments.spool,
                 .spool_bytes = arguments.spool_bytes});
  say(source::ready_line(source.standing()));
  std::optional<StatusWriter> status;
  if (arguments.status) status.emplace(source);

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
  command
      .add_option("--buffer", arguments->buffer_bytes,
                  "Memory for batches that wait (default 256MiB)")
      ->transform(CLI::AsSizeValue(true));
  CLI::Option* const spool =
      command.add_option("--spool", arguments->spool, "Keep batches that wait in this directory")
          ->type_name("DIR");
  command
      .add_option("--spool-size", arguments->spool_bytes, "The most to keep there (default 16GiB)")
      ->transform(CLI::AsSizeValue(true))
      ->needs(spool);
  command.add_flag("--status", arguments->status,
                   "Also tell of trouble, and how full the buffer is");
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
