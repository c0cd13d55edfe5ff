#include <fmt/chrono.h>

#include <cmath>
#include <map>
#include <set>
#include <variant>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "ops/cli/verbs.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

/// A run that is still not finished this long after its last pulse gets an explanation.
constexpr Duration kExplainAfter = 2s;
constexpr uint64_t kRunsAtOnce = 200;
constexpr size_t kFramesToExplain = 1000;

struct RunOptions {
  std::string title;
  double seconds = 0;
  double charge_uah = 0;
  uint64_t counts = 0;
  std::string monitor;
  double relative_error = 0;
  std::string histogram;
  std::string range;
  std::string result;
  /// Each is `NAME=VALUE`.
  std::vector<std::string> fields;
  std::vector<std::string> sensors;
  bool queue = false;
  std::optional<uint64_t> run;
  bool all = false;
  bool wait = false;
  bool no_wait = false;
  uint64_t limit = std::numeric_limits<uint64_t>::max();
  uint64_t before = 0;
  double timeout_seconds = 0;
};

std::pair<std::string, std::string> split_setting(const std::string& text) {
  const size_t equals = text.find('=');
  if (equals == std::string::npos) throw Error("{:?} lacks the '=' after its name", text);
  return {text.substr(0, equals), text.substr(equals + 1)};
}

json range_in(const std::string& text) {
  const size_t colon = text.find(':');
  json range = json::array();
  for (const std::string& end : {text.substr(0, colon), text.substr(colon + 1)}) {
    const auto number = parse_number<double>(end);
    if (colon == std::string::npos || !(end.empty() || (number && std::isfinite(*number))))
      throw Error("{:?} is not a range such as 4.1:4.3, or 4.1: for no upper end", text);
    range.push_back(number ? json(*number) : json());
  }
  return range;
}

/// A name that is given several times has a list.
json fields_in(const RunOptions& options) {
  json fields = json::object();
  for (const std::string& setting : options.fields) {
    const auto [name, text] = split_setting(setting);
    fields[name].push_back(text);
  }
  for (json& texts : fields) {
    if (texts.size() == 1) texts = json(texts[0]);
  }
  return fields;
}

std::string search_of(const RunOptions& options) {
  std::string query;
  const auto add = [&query](const std::string& key, const std::string& text) {
    for (const auto& [mark, words] : {std::pair('&', key), std::pair('=', text)}) {
      query += mark;
      for (const char letter : words) query += fmt::format("%{:02X}", static_cast<uint8_t>(letter));
    }
  };
  if (!options.title.empty()) add("title", options.title);
  for (const std::string& one : options.fields) std::apply(add, split_setting("field." + one));
  for (const std::string& one : options.sensors) std::apply(add, split_setting("sensor." + one));
  return query;
}

/// The sources that are connected to an ingest, with what it says is wrong.
std::map<std::string, std::string> connected_sources(const json& processes) {
  std::map<std::string, std::string> sources;
  for (const json& process : processes) {
    if (process["role"] != "ingest") continue;
    for (const json& source : process["parts"]) {
      if (source["state"] == "absent") continue;
      std::string& words = sources[source["name"].get<std::string>()];
      for (const json& problem : source["problems"]) words += " " + problem.get<std::string>();
      if (words.empty() && source["state"] == "opening") words = " Its stream is being opened.";
    }
  }
  return sources;
}

std::vector<std::string> log_nodes_down(const json& processes) {
  std::vector<std::string> names;
  for (const json& process : processes) {
    if (process["role"] == "log" && process["state"] != "running")
      names.push_back(process["name"].get<std::string>());
  }
  return names;
}

/// What the newest partial window lacks. A timing source that fell silent after the run does not
/// hold it up.
std::set<std::string> missing_for(Call& call, const json& run) {
  const json frames =
      call.api->get(fmt::format("/frames?last={}&stale=true", kFramesToExplain))["frames"];
  const json& last = run.at("last_pulse");
  const auto ends_run = [&](const json& frame) {
    return frame.at("provisional") == false && frame.at("era") == run.at("era") &&
           !last.is_null() && frame.at("last_pulse") >= last;
  };
  const bool is_declared = std::ranges::any_of(frames, ends_run);
  std::set<std::pair<json, json>> complete;
  for (auto frame = frames.rbegin(); frame != frames.rend(); ++frame) {
    if (frame->at("provisional") == true && (is_declared || frame != frames.rbegin())) continue;
    const std::pair window(frame->at("era"), frame->at("first_pulse"));
    if (frame->at("complete") == true) complete.insert(window);
    if (!complete.contains(window)) return frame->at("missing");
  }
  return {};
}

/// What holds back a run's windows, in words.
std::string explain_delay(Call& call, const json& run) {
  std::set<std::string> missing = missing_for(call, run);
  if (run.at("state") == "stopping" && run.at("last_pulse").is_null()) missing.insert("timing");
  std::string words;
  const json sources = call.api->get("")["sources"];
  const json processes = call.api->get("/health")["processes"];
  const std::map<std::string, std::string> connected = connected_sources(processes);
  const std::vector<std::string> down = log_nodes_down(processes);
  for (const json& source : sources) {
    const auto name = source["name"].get<std::string>();
    if (missing.erase(name) == 0) continue;
    if (connected.contains(name) && !connected.at(name).empty()) {
      words += fmt::format(
          "Source {} is connected and keeps what it has yet to send, so do not close it.{} "
          "`halvard status` says what to do.\n",
          name, connected.at(name));
      continue;
    }
    // Any two may be most of its stream's. What it has saved there cannot be read either.
    if (down.size() >= 2) {
      words += fmt::format(
          "Source {} may only be held up by the log nodes {}, which are down or out of reach, so "
          "do not close it yet. `halvard status` says what to do.\n",
          name, fmt::join(down, ", "));
      continue;
    }
    words += fmt::format(
        "Source {1} has not closed the run's last pulse. If it will not come back, give up what it "
        "has not sent:\n  halvard source close {0} {1}\n",
        call.instrument, name);
  }
  if (!missing.empty()) words += fmt::format("Waiting for {}.\n", fmt::join(missing, ", "));
  return words;
}

std::string list_problems(Call& call) {
  std::string words;
  const json problems = call.api->state(/*stale=*/true)["problems"];
  for (const json& problem : problems) words += problem.get<std::string>() + "\n";
  return words;
}

/// The run, from a gateway that the log confirms, or else why none has given it within `patience`.
std::variant<json, std::string> ask_for_run(client::Api& api, uint64_t id, Duration patience) {
  const Duration usual = api.patience();
  api.set_patience(std::min(patience, usual));
  std::variant<json, std::string> answer;
  try {
    answer.emplace<json>(api.get(fmt::format("/runs/{}?wait=0.1", id)));
  } catch (const client::Refused&) {
    throw;
  } catch (const Error& error) {
    answer.emplace<std::string>(error.what());
  }
  api.set_patience(usual);
  return answer;
}

void await_finish(Call& call, uint64_t id, double timeout_seconds) {
  const auto started = Clock::now();
  auto explained = started;
  auto answered = started;
  std::string told;
  while (true) {
    const auto answer =
        ask_for_run(*call.api, id, std::max<Duration>(kExplainAfter, Clock::now() - answered));
    const json* run = std::get_if<json>(&answer);
    if (run != nullptr) answered = Clock::now();
    if (run != nullptr && run->at("state") == "finished") {
      if (run->value("cancelled", false))
        return call.print(*run, fmt::format("run {} was cancelled before it began", id));
      const json& exposure = run->at("exposure");
      return call.print(*run, fmt::format("run {} finished with {} events in {} pulses", id,
                                          exposure["events"].dump(), exposure["pulses"].dump()));
    }
    const bool gives_up =
        timeout_seconds > 0 && to_seconds(Clock::now() - started) > timeout_seconds;
    // A gateway looks for the cause only once it is asked, so its first answer may have none.
    if (Clock::now() - explained > kExplainAfter || (gives_up && explained != started)) {
      const std::string words =
          (run != nullptr ? explain_delay(call, *run) : std::get<std::string>(answer) + "\n") +
          list_problems(call);
      if (std::exchange(told, words) != words) fmt::print(stderr, "{}", words);
      explained = Clock::now();
    }
    if (gives_up) {
      throw Error("run {} has not finished after {} s; it will once every source has closed it", id,
                  timeout_seconds);
    }
  }
}

void start(Call& call, const RunOptions& options) {
  if (!options.monitor.empty() && options.counts == 0 && options.relative_error == 0)
    throw Error("--monitor requires --counts or --relative-error");
  json preset{{"seconds", options.seconds},
              {"charge_uah", options.charge_uah},
              {"counts", options.counts},
              {"relative_error", options.relative_error},
              {"monitor", options.monitor},
              {"histogram", options.histogram},
              {"range", options.range.empty() ? json() : range_in(options.range)}};
  if (!options.result.empty()) preset["result"] = options.result;
  json gates = json::object();
  for (const std::string& setting : options.sensors) {
    const auto [name, range] = split_setting(setting);
    if (!gates.emplace(name, range_in(range)).second) throw Error("{:?} has two gates", name);
  }
  const json reply = call.order({{"command", "start_run"},
                                 {"title", options.title},
                                 {"preset", preset},
                                 {"fields", fields_in(options)},
                                 {"gates", gates},
                                 {"queue", options.queue}});
  if (!options.wait || !call.json) {
    const bool is_queued =
        reply["at"].is_null() && (options.queue || !reply.contains("awaits_pulse"));
    call.print(reply, is_queued ? fmt::format("run {} is queued", reply["run"].dump())
                                : fmt::format("run {} starts at {}", reply["run"].dump(),
                                              pulse_of(reply)));
  }
  if (const auto absent = reply.value("absent", std::vector<std::string>()); !absent.empty()) {
    fmt::print(stderr,
               "These sources are absent, and the run has nothing of them until they connect: {}\n",
               fmt::join(absent, ", "));
  }
  if (const auto unsure = reply.value("perhaps_absent", std::vector<std::string>());
      !unsure.empty()) {
    fmt::print(stderr, "An ingest does not answer, so these sources may be absent: {}\n",
               fmt::join(unsure, ", "));
  }
  if (!options.wait) return;
  static_cast<void>(std::fflush(stdout));
  await_finish(call, reply["run"], options.timeout_seconds);
}

void hold(Call& call, const RunOptions& options, const std::string& verb) {
  const json reply =
      call.order({{"command", verb + "_run"}, {"run", options.run ? json(*options.run) : json()}});
  call.print(reply, fmt::format("run {} {}s at {}", reply["run"].dump(), verb, pulse_of(reply)));
}

void stop(Call& call, const RunOptions& options) {
  const json reply = call.order({{"command", "stop_run"},
                                 {"run", options.run ? json(*options.run) : json()},
                                 {"all", options.all}});
  if (reply.contains("may_stop_later_run")) {
    fmt::print(stderr,
               "The latest pulses have not come yet. If run {} has ended in them, this stops the "
               "queued run that has taken over.\n",
               reply["run"].dump());
  }
  if (!options.no_wait) return await_finish(call, reply["run"], options.timeout_seconds);
  call.print(reply, fmt::format("run {} stops before {}", reply["run"].dump(), pulse_of(reply)));
}

/// Calls `take` with each page of the runs that the options ask for.
void page_through(Call& call, const RunOptions& options,
                  const std::function<void(const json&)>& take) {
  json before = options.before != 0 ? json(options.before) : json();
  for (uint64_t left = options.limit; left > 0;) {
    const json page = call.api->get(
        fmt::format("/runs?stale={}&limit={}{}{}", call.stale, std::min(left, kRunsAtOnce),
                    search_of(options), before.is_null() ? "" : "&before=" + before.dump()));
    take(page);
    left -= std::min<uint64_t>(left, page["runs"].size());
    before = page["older"];
    if (before.is_null()) return;
  }
}

constexpr const char* kRow =
    "{:>5}  {:<9}  {:<19}  {:>9}  {:>14}  {:>8}  {:<9}  {:<8}  {:<7}  {}\n";

const char* state_of_events(const json& run) {
  if (!run["lost"].empty()) return run.contains("deleted") ? "LOST,deleted" : "LOST";
  if (run.contains("deleted")) return "deleted";
  if (!run.contains("written_off")) return "kept";
  // A copy may have been restored since.
  const json& recount = run["recount"];
  const bool whole =
      recount.is_object() && recount.value("equal", false) &&
      recount.value("time_ns", int64_t{0}) > run["written_off"].value("time_ns", int64_t{0});
  return whole ? "kept" : "LOST";
}

void print_row(const json& run) {
  const auto start = static_cast<std::time_t>(run["start_ns"].get<int64_t>() / 1'000'000'000);
  std::string recount = "-";
  if (run["recount"].is_object()) {
    recount = run["recount"].value("equal", false) ? "equal" : "DIFFERENT";
  }
  uint64_t late = 0;
  for (const json& source : run["sources"]) late += source.value("late", uint64_t{0});
  auto state = run["state"].get<std::string>();
  for (const char* word : {"gated", "paused", "queued", "cancelled"}) {
    if (run.value(word, false)) state = word;
  }
  const char* exported = run.contains("export") ? "yes" : "no";
  if (run["file"].contains("error")) exported = "FAILING";
  // As JSON, a title cannot send the terminal control codes.
  std::string title = run["title"].dump();
  if (const auto awaited = run.value("waiting_for", std::vector<std::string>()); !awaited.empty())
    title += fmt::format("  (waits for {})", fmt::join(awaited, ", "));
  fmt::print(
      kRow, run["id"].dump(), state, start != 0 ? fmt::format("{:%F %T}", fmt::gmtime(start)) : "-",
      fmt::format("{:.1f}", run["exposure"]["seconds"].get<double>()),
      run["exposure"]["events"].dump(), late, recount, exported, state_of_events(run), title);
}

void list(Call& call, const RunOptions& options) {
  json all{{"runs", json::array()}, {"lost", json::array()}};
  bool headed = false;
  page_through(call, options, [&](const json& page) {
    if (call.json) {
      for (const char* key : {"runs", "lost"})
        all[key].insert(all[key].end(), page[key].begin(), page[key].end());
      all["older"] = page["older"];
      return;
    }
    if (!std::exchange(headed, true)) {
      fmt::print(kRow, "run", "state", "start (UTC)", "seconds", "events", "late", "recount",
                 "exported", "raw", "title");
    }
    std::ranges::for_each(page["runs"], print_row);
    if (!page["lost"].empty())
      fmt::print("No archive has the records of runs {}.\n", page["lost"].dump());
  });
  if (call.json) fmt::print("{}\n", all.dump());
}

void set_open(Call& call, const RunOptions& options, bool open) {
  const uint64_t run = options.run.value();
  const json reply = call.api->post(fmt::format("/openings/{}", run), {{"open", open}});
  call.print(reply, fmt::format("run {} is {}", run,
                                reply.at("open") ? "open to everyone" : "only for its proposals"));
}

Action define_run(CLI::App& command) {
  const auto options = std::make_shared<RunOptions>();
  Verbs verbs(command);
  CLI::App& starting =
      verbs.add_order("start", "Start a run", [options](Call& call) { start(call, *options); });
  starting.add_option("--title", options->title, "What the run measures");
  starting.add_option("--seconds", options->seconds, "Stop after this time")
      ->check(CLI::PositiveNumber);
  starting.add_option("--charge", options->charge_uah, "Stop at this proton charge, in uAh")
      ->check(CLI::PositiveNumber);
  starting.add_option("--counts", options->counts, "Stop at this many detector events")
      ->check(CLI::PositiveNumber);
  starting
      .add_option("--relative-error", options->relative_error,
                  "Stop once 1/sqrt(events) is this small")
      ->check(CLI::PositiveNumber);
  starting.add_option("--result", options->result, "Go by this published number's error instead");
  starting.add_option("--monitor", options->monitor, "Count this monitor's events instead");
  starting.add_option("--histogram", options->histogram, "Count this histogram's events instead");
  starting.add_option("--range", options->range, "Count only this part of its last axis")
      ->type_name("LOW:HIGH");
  starting.add_option("--gate", options->sensors, "Count only while this sensor is in range")
      ->type_name("SENSOR=LOW:HIGH")
      ->allow_extra_args(false);
  starting.add_option("--field", options->fields, "Such as sample=MnF2; repeat it for more")
      ->type_name("NAME=TEXT")
      ->allow_extra_args(false);
  starting.add_flag("--queue", options->queue, "Begin when the runs before it have ended");
  starting.add_flag("--wait", options->wait, "Wait until the run has finished");

  CLI::App& stopping = verbs.add_order("stop", "Stop the run, and wait for its final totals",
                                       [options](Call& call) { stop(call, *options); });
  stopping.add_flag("--no-wait", options->no_wait, "Return once the order is saved");
  stopping.add_flag("--all", options->all, "Also cancel the runs that are queued or planned");
  CLI::App& pausing = verbs.add_order("pause", "Veto the run's pulses until it is resumed",
                                      [options](Call& call) { hold(call, *options, "pause"); });
  CLI::App& resuming = verbs.add_order("resume", "Let a paused run count again",
                                       [options](Call& call) { hold(call, *options, "resume"); });
  for (CLI::App* verb : {&stopping, &pausing, &resuming})
    verb->add_option("--run", options->run, "Only this run")
        ->type_name("ID")
        ->check(CLI::PositiveNumber);
  for (CLI::App* verb : {&starting, &stopping}) {
    verb->add_option("--timeout", options->timeout_seconds, "Wait at most this many seconds")
        ->check(CLI::PositiveNumber);
  }
  for (const bool open : {true, false}) {
    verbs
        .add_query(open ? "open" : "close",
                   open ? "Let every proposal see a run" : "Take a run's opening back",
                   [options, open](Call& call) { set_open(call, *options, open); })
        .add_option("--run", options->run, "The run")
        ->type_name("ID")
        ->required();
  }
  CLI::App& listing = verbs.add_confirmed_query("list", "List the runs, newest first",
                                                [options](Call& call) { list(call, *options); });
  listing.add_option("--title", options->title, "List only runs with this in their titles");
  listing.add_option("--field", options->fields, "List only runs with this field")
      ->type_name("NAME=TEXT")
      ->allow_extra_args(false);
  listing.add_option("--sensor", options->sensors, "List only runs with its mean in this range")
      ->type_name("SENSOR=LOW:HIGH")
      ->allow_extra_args(false);
  for (CLI::Option* option :
       {listing.add_option("--limit", options->limit, "List at most this many"),
        listing.add_option("--before", options->before, "List only runs with lower ids")}) {
    option->check(CLI::PositiveNumber);
  }
  return verbs.action();
}

const Subcommand kRun("run", "Start, pause, stop and list an instrument's runs", define_run);

}  // namespace
}  // namespace halvard::cli
