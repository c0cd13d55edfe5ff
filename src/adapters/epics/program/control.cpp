#include "adapters/epics/program/control.hpp"

#include <spdlog/spdlog.h>

#include <thread>

namespace halvard::epics {
namespace {

using nlohmann::json;

/// A command outlasts a takeover, but does not act long after its giver has given up.
constexpr Duration kCommandPatience = 60s;
constexpr Duration kWaitAfterError = 100ms;
/// A preset's keys, and their PVs.
constexpr std::array kLimits{std::pair("seconds", "PRESET:SECONDS"),
                             std::pair("charge_uah", "PRESET:CHARGE"),
                             std::pair("counts", "PRESET:COUNTS")};

}  // namespace

Control::Control(Ioc& ioc, Display& display, const cluster::Cluster& cluster,
                 const std::string& instrument)
    : ioc_(ioc),
      display_(display),
      command_api_(cluster, instrument, kCommandPatience),
      waiting_api_(cluster, instrument) {
  for (const char* name : {"TITLE", "FIELDS", "PRESET:MONITOR"}) ioc.add_text_setting(name);
  ioc.add_number_setting("PRESET:SECONDS", "s");
  ioc.add_number_setting("PRESET:CHARGE", "uAh");
  ioc.add_number_setting("PRESET:COUNTS", "");
  const auto add_start = [&](const char* name, bool until_finished) {
    ioc.add_command(name, [this, until_finished](const Ioc::Done& done) {
      commands_.run([this, settings = read_settings(), until_finished, done] {
        start(settings, until_finished, done);
      });
    });
  };
  add_start("START", false);
  add_start("COUNT", true);
  const auto add_plain = [&](const char* name, const char* command) {
    ioc.add_command(name, [this, command](const Ioc::Done& done) {
      commands_.run([this, command, done] {
        const bool given = give([&] { return json{{"command", command}}; }).has_value();
        display_.refresh();
        done(given);
      });
    });
  };
  add_plain("STOP", "stop_run");
  add_plain("PAUSE", "pause_run");
  add_plain("RESUME", "resume_run");
}

Control::Settings Control::read_settings() {
  Settings settings{{}, ioc_.text("PRESET:MONITOR"), ioc_.text("TITLE"), ioc_.text("FIELDS")};
  for (const auto& [key, name] : kLimits) settings.limits[name] = ioc_.number(name);
  return settings;
}

json Control::start_command(const Settings& settings, bool needs_preset) {
  json preset = json::object();
  for (const auto& [key, name] : kLimits) {
    const double limit = settings.limits.at(name);
    if (!std::isfinite(limit) || limit < 0) throw Error("{} cannot be {}", name, limit);
    if (limit > 0) preset[key] = limit;
  }
  if (needs_preset && preset.empty())
    throw Error("COUNT needs PRESET:SECONDS, PRESET:CHARGE or PRESET:COUNTS");
  if (preset.contains("counts")) {
    preset["counts"] =
        static_cast<uint64_t>(std::ceil(std::min(preset["counts"].get<double>(), 1e18)));
    preset["monitor"] = settings.monitor;
  }
  const std::string& text = settings.fields;
  const json fields = text.empty() ? json::object() : json::parse(text, nullptr, false);
  if (!fields.is_object()) throw Error(R"(FIELDS must be JSON, as in {{"sample": "Si"}})");
  return {
      {"command", "start_run"}, {"title", settings.title}, {"preset", preset}, {"fields", fields}};
}

void Control::report(const std::string& message) {
  if (!message.empty()) spdlog::error("{}", message);
  display_.note_command(message);
}

std::optional<json> Control::give(const std::function<json()>& make) {
  try {
    json answer = command_api_->command(make());
    report("");
    return std::optional<json>(std::in_place, std::move(answer));
  } catch (const Error& error) {
    report(error.what());
    return std::nullopt;
  }
}

void Control::start(const Settings& settings, bool until_finished, const Ioc::Done& done) {
  const std::optional<json> answer = give([&] { return start_command(settings, until_finished); });
  if (!answer) {
    display_.hide_newest_run();
    return done(false);
  }
  const auto run = answer->at("run").get<RunId>();
  display_.note_start(run);
  if (!until_finished) return done(true);
  waits_.run([this, done, run] { done(await(run)); });
}

bool Control::await(RunId run) {
  for (;;) {
    try {
      if (waiting_api_->get(fmt::format("/runs/{}?wait=0.3", run)).at("state") != "finished")
        continue;
      if (display_.hold(run)) return true;
    } catch (const client::Refused& refusal) {
      if (refusal.is_final()) {
        report(refusal.what());
        break;
      }
      spdlog::error("{}", refusal.what());
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
    }
    std::this_thread::sleep_for(kWaitAfterError);
  }
  display_.hide_newest_run();
  return false;
}

}  // namespace halvard::epics
