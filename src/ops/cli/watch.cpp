#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <nlohmann/json.hpp>

#include <csignal>
#include <cstdio>
#include <deque>

#include "base/error.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "sdk/client/api.hpp"
#include "sdk/client/viewer.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

/// Longer than a gateway takes over a page of readings.
constexpr Duration kPagePatience = 5s;

struct WatchOptions {
  std::string instrument;
  bool json = false;
  std::optional<uint64_t> after;
};

std::string in_words(const json& frame) {
  std::string line =
      fmt::format("frame {}  pulses {}-{}  {:>9} events", frame["seq"].dump(),
                  frame["first_pulse"].dump(), frame["last_pulse"].dump(), frame["events"].dump());
  if (!frame["run"].is_null()) {
    line += fmt::format("  run {}: {}", frame["run"].dump(), frame["run_events"].dump());
  }
  if (frame["correction"] == true) line += "  corrected";
  if (frame["complete"] == true) return line;
  return fmt::format("{}  partial, missing {}", line,
                     fmt::join(frame["missing"].get<std::vector<std::string>>(), ", "));
}

void print_line(boost::asio::io_context& io, const std::string& line) {
  if (std::puts(line.c_str()) < 0 || std::fflush(stdout) != 0) io.stop();
}

/// A frame, and the pages of its readings so far.
struct Filling {
  ordered_json frame;
  ordered_json::array_t readings;
  uint64_t next = 0;
  std::string told;
};

/// Prints frames as JSON, in order. A final one waits for the readings that it could not list.
class FramePrinter {
 public:
  /// `set_reading` holds further frames back while one waits.
  FramePrinter(boost::asio::io_context& io, client::Access access, const std::string& instrument,
               std::function<void(bool)> set_reading)
      : io_(io),
        api_(std::move(access), instrument, kPagePatience),
        set_reading_(std::move(set_reading)),
        timer_(io) {}

  void add(std::string_view frame) {
    waiting_.emplace_back(frame);
    if (!filling_) print_waiting();
  }

 private:
  void print_waiting() {
    for (; !waiting_.empty(); waiting_.pop_front()) {
      if (lacks_readings(waiting_.front())) return start_filling();
      print_line(io_, waiting_.front());
    }
  }

  static bool lacks_readings(const std::string& text) {
    if (text.find(R"("unlisted_readings":0,)") != std::string::npos) return false;
    const json frame = json::parse(text);
    return frame.value("unlisted_readings", uint64_t{0}) > 0 &&
           (frame["complete"] == true || frame["written_off"] == true);
  }

  void start_filling() {
    filling_ = {.frame = ordered_json::parse(waiting_.front())};
    set_reading_(false);
    fetch_after({});
  }

  // Each page has a turn of its own, so that a signal ends the wait.
  void fetch_after(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (!error && filling_) fetch_page(*filling_);
    });
  }

  void fetch_page(Filling& filling) {
    try {
      ordered_json page = ordered_json::parse(api_.fetch(fmt::format(
          "/readings?mark={}&from={}", filling.frame["mark"].get<std::string>(), filling.next)));
      std::ranges::move(page["readings"], std::back_inserter(filling.readings));
      if (!page["next"].is_null()) {
        filling.next = page["next"];
        return fetch_after({});
      }
      std::ranges::stable_sort(filling.readings, {}, [](const ordered_json& reading) {
        return reading["pulse"].get<uint64_t>();
      });
      filling.frame["readings"] = std::move(filling.readings);
      filling.frame["unlisted_readings"] = 0;
    } catch (const Error& error) {
      if (std::exchange(filling.told, error.what()) != error.what()) {
        fmt::print(stderr, "halvard: frame {} lacks readings: {}\n", filling.frame["seq"].dump(),
                   error.what());
      }
      if (dynamic_cast<const client::Refused*>(&error) == nullptr) return fetch_after(100ms);
    }
    print_line(io_, filling.frame.dump());
    filling_.reset();
    waiting_.pop_front();
    set_reading_(true);
    print_waiting();
  }

  boost::asio::io_context& io_;
  client::Api api_;
  std::function<void(bool)> set_reading_;
  boost::asio::steady_timer timer_;
  std::deque<std::string> waiting_;
  /// The first of them.
  std::optional<Filling> filling_;
};

int watch(const cluster::Cluster& cluster, const WatchOptions& options) {
  boost::asio::io_context io(1);
  boost::asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&io](const auto& /*error*/, int /*signal*/) { io.stop(); });

  const client::Access access = client::access_to(cluster, options.instrument);
  std::unique_ptr<client::Viewer> viewer;
  FramePrinter printer(io, access, options.instrument,
                       [&viewer](bool reading) { viewer->set_reading(reading); });
  const auto on_frame = [&](uint64_t /*seq*/, std::string_view frame) {
    options.json ? printer.add(frame) : print_line(io, in_words(json::parse(frame)));
  };
  json told = json::array();
  const auto on_state = [&told](std::string_view state) {
    const json problems = json::parse(state)["problems"];
    for (const json& problem : problems) {
      if (std::ranges::find(told, problem) != told.end()) continue;
      fmt::print(stderr, "halvard: {}\n", problem.get<std::string>());
    }
    told = problems;
  };
  const auto on_error = [](const std::string& cause, bool fatal) {
    if (fatal) throw Error("{}", cause);
    fmt::print(stderr, "halvard: {}\n", cause);
  };
  viewer = client::make_viewer(io, {access, options.instrument, options.after},
                               {.on_frame = on_frame, .on_state = on_state, .on_error = on_error});
  io.run();
  return 0;
}

Action define_watch(CLI::App& command) {
  const auto options = std::make_shared<WatchOptions>();
  command.add_option("NAME", options->instrument, "The instrument")->required();
  command.add_flag("--json", options->json, "Print each frame as a line of JSON");
  command.add_option("--after", options->after, "Start after this frame, instead of now")
      ->type_name("SEQ")
      ->check(CLI::NonNegativeNumber);
  return [options, load = cluster_option(command)] { return watch(load(), *options); };
}

const Subcommand kWatch("watch", "Print a line for each of an instrument's frames", define_watch);

}  // namespace
}  // namespace halvard::cli
