#include "adapters/epics/program/display.hpp"

#include <algorithm>
#include <ranges>

#include "sdk/client/picture.hpp"

namespace halvard::epics {
namespace {

using nlohmann::json;

constexpr Duration kDisplayPatience = 2s;
/// Far longer than a scan waits for its detectors to settle.
constexpr Duration kHoldTime = 10s;
constexpr double kRoundingS = 1e-4;
constexpr std::array kStates{"idle", "planned", "running", "paused", "gated", "stopping"};

double state_of(const json& run) {
  std::string state = run.is_null() || run.at("state") == "finished" ? "idle" : run.at("state");
  for (const char* held : {"paused", "gated"}) {
    if (state == "running" && run.at(held)) state = held;
  }
  return static_cast<double>(std::ranges::find(kStates, state) - kStates.begin());
}

/// Whether a run's late or omitted events would add to it.
bool counts_events(std::string_view name) {
  return name == "COUNTS" || name.starts_with("MONITOR:") || name.starts_with("REGION:") ||
         name.starts_with("RATE:");
}

/// A source of sensors has no events to leave out, and is not among a run's `sources`.
bool may_omit_events(const json& run) {
  return !run.is_null() && std::ranges::any_of(run.at("omissions"), [&run](const json& omission) {
    return run.at("sources").contains(omission.at("source").get<std::string>());
  });
}

/// The PVs of a run's published numbers, and whether each is out of date.
std::map<std::string, std::pair<double, bool>> published_numbers(const json& run) {
  std::map<std::string, std::pair<double, bool>> numbers;
  const json results = run.is_null() ? json() : run.value("results", json());
  for (const auto& [name, result] : results.items()) {
    for (const auto& [key, ending] : {std::pair("value", ""), std::pair("error", ":ERROR")}) {
      if (!result.value(key, json()).is_number()) continue;
      numbers["RESULT:" + name + ending] = {result.at(key), !result.at("out_of_date").is_null()};
    }
  }
  return numbers;
}

}  // namespace

Display::Display(Ioc& ioc, const cluster::Cluster& cluster, const std::string& instrument)
    : ioc_(ioc), api_(cluster, instrument, kDisplayPatience), number_names_{"STATE", "LIVE"} {
  ioc.add_choice("STATE", kStates);
  ioc.add_choice("LIVE", std::array{"no", "yes"});
  const std::map<std::string, std::string> units{
      {"RUN", ""}, {"COUNTS", ""}, {"CHARGE", "uAh"}, {"SECONDS", "s"}, {"GAPS", ""}, {"LATE", ""}};
  for (const auto& [name, unit] : units) ioc.add_number(*number_names_.insert(name).first, unit);
  ioc.add_text("RUN:TITLE");
  ioc.add_text("RUN:FILE");
  ioc.add_text("MESSAGE");
}

Display::Numbers Display::numbers_of(const json& run) {
  const json& exposure = run.at("exposure");
  Numbers numbers{{"RUN", run.at("id")},
                  {"COUNTS", exposure.at("counts")},
                  {"CHARGE", exposure.at("charge_uah")},
                  {"SECONDS", exposure.at("seconds")},
                  {"GAPS", run.at("gaps").size() + run.at("lost").size()}};
  if (!run.at("late").is_null()) {
    double& late = numbers["LATE"];
    for (const json& source : run.at("sources")) late += source.value("late", 0.0);
  }
  for (const auto& [name, counts] : exposure.at("monitors").items())
    numbers["MONITOR:" + name] = counts;
  for (const json& histogram : run.at("histograms")) {
    // A region that was made or changed during the run has no count for all of it.
    if (histogram.at("region_pixels") == 0) continue;
    const std::string name = histogram.at("name");
    const std::string picture =
        api_->fetch(fmt::format("/histograms/{}?sum=run:{}&columns=1&rows=1", name, present_));
    const json header = client::parse_picture(picture).header;
    const json rate = header.value("rate", json());
    if (rate.is_null()) continue;
    if (!rate.at("per_uah").is_null()) {
      numbers["RATE:" + name] = rate.at("per_uah");
      numbers["DOUBT:" + name] = rate.at("beam_doubt");
    }
    if (header.at("first_pulse") == run.at("first_pulse") &&
        header.at("partly_masked_cells") == json::array() && !rate.at("seconds").is_null() &&
        rate.at("seconds").get<double>() + kRoundingS >= exposure.at("seconds").get<double>()) {
      numbers["REGION:" + name] = header.at("total");
    }
  }
  return numbers;
}

void Display::name_numbers(const json& state) {
  for (const json& histogram : state.at("histograms")) {
    if (histogram.at("region_pixels") == 0) continue;
    for (const char* kind : {"REGION:", "RATE:", "DOUBT:"})
      number_names_.insert(kind + histogram.at("name").get<std::string>());
  }
  const uint64_t version = state.at("description_version");
  if (version == named_version_) return;
  const json description = api_->get("");
  for (const json& monitor : description.at("monitors"))
    number_names_.insert("MONITOR:" + monitor.get<std::string>());
  named_version_ = description.at("description_version").get<uint64_t>();
}

void Display::show(const Numbers& numbers, const json& run) {
  for (const std::string& name : numbers | std::views::keys) number_names_.insert(name);
  const auto results = published_numbers(run);
  for (const std::string& name : results | std::views::keys) number_names_.insert(name);
  const bool may_be_low =
      !numbers.contains("LATE") || numbers.at("LATE") > 0 || may_omit_events(run);
  const auto show_number = [&](const std::string& name) {
    if (const auto result = results.find(name); result != results.end())
      return ioc_.set_number(name, result->second.first, result->second.second);
    ioc_.set_number(name, numbers.contains(name) ? std::optional(numbers.at(name)) : std::nullopt,
                    may_be_low && counts_events(name));
  };
  const auto text = [&](const char* place) -> std::optional<std::string> {
    if (run.is_null()) return std::nullopt;
    const json::json_pointer pointer(place);
    return run.contains(pointer) && run.at(pointer).is_string() ? run.at(pointer).get<std::string>()
                                                                : "";
  };
  ioc_.set_text("RUN:TITLE", text("/title"));
  ioc_.set_text("RUN:FILE", text("/file/path"));
  for (const std::string& name : number_names_) {
    if (name != "STATE") show_number(name);
  }
  // It comes last, so that whoever waits for "idle" then reads final counts.
  show_number("STATE");
}

bool Display::show_run(std::optional<RunId> run) {
  try {
    const json state = api_->state();
    name_numbers(state);
    if (!run && !state.at("run").is_null()) run = state.at("run").at("id").get<RunId>();
    if (!run && !state.at("last_run").is_null()) run = state.at("last_run").get<RunId>();
    const json record = run ? api_->get(fmt::format("/runs/{}", *run)) : json();
    present_ = run.value_or(kNoRun);
    if (std::exchange(hides_newest_, false)) hidden_ = present_;
    const bool shown = run && present_ != hidden_;
    Numbers numbers = shown ? numbers_of(record) : Numbers();
    numbers["STATE"] = state_of(record);
    numbers["LIVE"] = state.at("live") ? 1 : 0;
    note_request("");
    show(numbers, shown ? record : json());
    return true;
  } catch (const Error& error) {
    show({}, json());
    note_request(error.what());
    return false;
  }
}

void Display::note_command(const std::string& failure) {
  const std::scoped_lock lock(message_mutex_);
  command_failure_ = failure;
  ioc_.set_text("MESSAGE", failure);
}

void Display::note_request(const std::string& failure) {
  const std::scoped_lock lock(message_mutex_);
  ioc_.set_text("MESSAGE", failure.empty() ? command_failure_ : failure);
}

bool Display::refresh() {
  const std::scoped_lock lock(mutex_);
  return show_run(Instant::clock::now() < held_until_ ? std::optional(started_) : std::nullopt);
}

void Display::note_start(RunId run) {
  const std::scoped_lock lock(mutex_);
  started_ = run;
  held_until_ = {};
  hides_newest_ = false;
  show_run(run);
}

bool Display::hold(RunId run) {
  const std::scoped_lock lock(mutex_);
  // Somebody else's start may have failed meanwhile.
  if (run == started_) hides_newest_ = false;
  if (run == hidden_) hidden_ = kNoRun;
  if (!show_run(run)) return false;
  if (run == started_) held_until_ = Instant::clock::now() + kHoldTime;
  return true;
}

void Display::hide_newest_run() {
  const std::scoped_lock lock(mutex_);
  held_until_ = {};
  hides_newest_ = true;
  show_run(std::nullopt);
}

}  // namespace halvard::epics
