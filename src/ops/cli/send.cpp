#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <ext/stdio_filebuf.h>
#include <future>
#include <istream>
#include <thread>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "platform/process_setup.hpp"
#include "sdk/source/pipe.hpp"
#include "sdk/source/source.hpp"
#include "sdk/source/time_watermarks.hpp"

namespace halvard::cli {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr size_t kRetainedHeapBytes = size_t{64} << 20;
constexpr size_t kInputBytes = size_t{64} << 10;
constexpr Duration kLookInterval = 20ms;
constexpr Duration kOrphanGrace = 250ms;

struct Arguments {
  std::string instrument;
  std::string source;
  bool own_watermarks = false;
  uint32_t wait_seconds = 30;
  size_t buffer_bytes = Source::Options().buffer_bytes;
  std::string spool;
  uint64_t spool_bytes = Source::Options().spool_bytes;
  bool status = false;
  std::optional<bool> resumes;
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

/// Calls `action` on a thread of its own, again and again, for as long as it lives.
class Repeater {
 public:
  explicit Repeater(std::function<void()> action)
      : thread_([action = std::move(action), ended = end_.get_future()] {
          do {
            action();
          } while (ended.wait_for(kLookInterval) == std::future_status::timeout);
        }) {}
  ~Repeater() { end_.set_value(); }
  Repeater(const Repeater&) = delete;
  Repeater& operator=(const Repeater&) = delete;

 private:
  std::promise<void> end_;
  std::jthread thread_;
};

/// Whether standard input has batches that the source has not been given.
class Unrelayed {
 public:
  enum State : uint8_t { kAwaitingInput, kRelaying, kEnded };

  void set(State state) { state_ = state; }
  /// What has left the pipe by the first look is being relayed at the second, or has been.
  bool any() const {
    pollfd input{STDIN_FILENO, POLLIN};
    const bool unread = poll(&input, 1, 0) != 0 && (input.revents & POLLIN) != 0;
    const State state = state_;
    return state == kRelaying || (unread && state != kEnded);
  }

 private:
  std::atomic<State> state_ = kAwaitingInput;
};

/// Standard input, which ends early if the source fails while it has nothing to read.
class InputWhileAlive final : public __gnu_cxx::stdio_filebuf<char> {
 public:
  /// What is there at the first look counts as written since `began`.
  InputWhileAlive(const Source& source, Unrelayed& unrelayed, Instant began)
      : stdio_filebuf(dup(STDIN_FILENO), std::ios::in, kInputBytes),
        source_(source),
        unrelayed_(unrelayed),
        empty_at_(began) {}

  /// The bytes that were read last had been written between these two times.
  Instant written_after() const { return written_after_; }
  Instant written_by() const { return written_by_; }
  /// It must look often while readings come that do not say their time.
  void look_often(bool often) { interval_ = often ? source::kInputPoll : kLookInterval; }

 private:
  int_type underflow() override {
    if (gptr() != egptr()) return stdio_filebuf::underflow();
    pollfd input{STDIN_FILENO, POLLIN};
    unrelayed_.set(Unrelayed::kAwaitingInput);
    while (true) {
      const Instant asked_at = std::chrono::steady_clock::now();
      const int ready = poll(&input, 1, static_cast<int>(interval_ / 1ms));
      if (ready > 0) break;
      if (ready == 0) empty_at_ = asked_at + interval_;
      if (source_.failed()) return traits_type::eof();
    }
    unrelayed_.set(Unrelayed::kRelaying);
    written_after_ = empty_at_;
    const Instant read_at = std::chrono::steady_clock::now();
    const int_type first = stdio_filebuf::underflow();
    written_by_ = std::chrono::steady_clock::now();
    // A short read has taken all that there was.
    if (std::cmp_less(egptr() - gptr(), kInputBytes / 2)) empty_at_ = read_at;
    return first;
  }

  const Source& source_;
  Unrelayed& unrelayed_;
  Duration interval_ = kLookInterval;
  Instant empty_at_;
  Instant written_after_;
  Instant written_by_;
};

/// Whether the program at the other end of both pipes has gone, and has left nothing to read.
bool is_orphan() {
  std::array ends{pollfd{STDIN_FILENO, POLLIN}, pollfd{STDOUT_FILENO, 0}};
  return poll(ends.data(), ends.size(), 0) == 2 && ends[0].revents == POLLHUP;
}

/// An orphan's batches are safe in its spool, for which the next life is waiting.
bool flush_at_end(Source& source, Duration limit, bool spools) {
  if (!spools) return source.flush(limit);
  for (Duration waited{}; waited < limit; waited += kOrphanGrace) {
    if (source.flush(kOrphanGrace)) return true;
    if (is_orphan()) break;
  }
  return false;
}

void relay(const cluster::Cluster& cluster, const Arguments& arguments) {
  const Instant began = std::chrono::steady_clock::now();
  const std::chrono::seconds wait(arguments.wait_seconds);
  // An orphan that went on to join would displace the source that was started in its place.
  std::optional<Repeater> watch(std::in_place, [] {
    if (is_orphan()) std::_Exit(1);
  });
  Unrelayed unrelayed;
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
                 .spool_bytes = arguments.spool_bytes,
                 .has_input = [&unrelayed] { return unrelayed.any(); },
                 .resumes = arguments.resumes});
  watch.reset();
  say(source::ready_line(source.standing()));
  std::optional<Repeater> status_writer;
  if (arguments.status) {
    status_writer.emplace([&source, said = source::SourceStatus()]() mutable {
      const SourceTotals totals = source.totals();
      const source::SourceStatus status{source.trouble(), totals.sent_batches,
                                        totals.buffered_bytes, totals.spooled_bytes};
      // Only the last line tells of a failure, so that whoever hears of one knows it to be final.
      if (source.failed()) return;
      if (status != std::exchange(said, status)) say(source::status_line(status));
    });
  }

  const Instrument& instrument = cluster.facility.instrument(arguments.instrument);
  const bool is_placed =
      !arguments.own_watermarks &&
      instrument.sources[*instrument.find_source(arguments.source)].kind == SourceKind::kSensors;
  InputWhileAlive buffer(source, unrelayed, began);
  buffer.look_often(is_placed);
  std::istream input(&buffer);
  source::BatchReader reader(input);
  std::optional<std::string> failure;
  try {
    while (std::optional<Batch> batch = reader.next()) {
      const std::optional<Instant> given_at = reader.given_at();
      if (!batch->readings.empty()) buffer.look_often(is_placed && !given_at);
      source.send(std::move(*batch), given_at.value_or(buffer.written_by()),
                  given_at ? Duration{} : buffer.written_by() - buffer.written_after());
    }
  } catch (const Error& error) {
    failure = error.what();
  }
  unrelayed.set(Unrelayed::kEnded);
  if (!flush_at_end(source, wait, !arguments.spool.empty())) {
    failure = fmt::format("gave up after {} s: {}", arguments.wait_seconds, source.trouble());
  }
  if (failure) throw Error("{}", *failure);
  if (const SourceTotals totals = source.totals(); totals.lost_batches > 0) {
    throw Error("{} batches with {} events were not saved, the first because {}",
                totals.lost_batches, totals.lost_events, totals.first_loss);
  }
}

Action define_send(CLI::App& command) {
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
  command
      .add_option_function<std::string>(
          "--resumes", [arguments](const std::string& word) { arguments->resumes = word == "yes"; },
          "Whether the input goes on from the saved cursor")
      ->check(CLI::IsMember({"yes", "no"}));
  command.add_flag("--status", arguments->status,
                   "Also tell of trouble, and how full the buffer is");
  return [arguments, load = cluster_option(command)] {
    std::signal(SIGPIPE, SIG_IGN);
    // It fails, harmlessly, on what is not a pipe.
    fcntl(STDIN_FILENO, F_SETPIPE_SZ, kPipeBytes);
    shell::retain_freed_memory(kRetainedHeapBytes);
    try {
      relay(load(), *arguments);
    } catch (const Error& error) {
      say(source::failure_line(error.what()));
      throw;
    }
    return 0;
  };
}

const Subcommand kSend("send", "Act as a source, with batches from standard input", define_send);

}  // namespace
}  // namespace halvard::cli
