#include "adapters/epics/program/forwarder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace halvard::epics {
namespace {

constexpr Duration kSignOffLimit = 10s;

void pass_on(Source& source, const PvSensor::News& news, Instant now) {
  if (!news.reading && news.error.empty()) return;
  if (!news.error.empty()) spdlog::error("{}", news.error);
  Batch batch{.omission = news.error.substr(0, kMaxOmissionBytes)};
  if (news.reading) batch.readings = {*news.reading};
  try {
    source.send(std::move(batch), now, news.leeway);
  } catch (const Error& error) {
    // The source has failed, and the next tick ends the program.
    spdlog::error("A reading was not sent: {}", error.what());
  }
}

}  // namespace

Source& Forwarder::source_for(const std::string& name) {
  if (const auto known = sources_.find(name); known != sources_.end()) return *known->second;
  const auto report = [](const Outcome& outcome) {
    if (outcome.fate != Outcome::kSaved)
      spdlog::error("A reading was not saved: {}", outcome.reason);
  };
  auto source = std::make_unique<Source>(*file_.current(), instrument_, name,
                                         Source::Options{.on_outcome = report, .resumes = false});
  return *(sources_[name] = std::move(source));
}

void Forwarder::follow(const std::vector<SensorOfPv>& sensors) {
  for (auto& [old, channel] : watched_ | std::views::values) {
    const auto now = std::ranges::find(sensors, old.name, &SensorOfPv::name);
    if (now != sensors.end() && *now == old) continue;
    channel.reset();
    if (now == sensors.end() || now->source != old.source) continue;
    source_for(old.source)
        .send_reading({.name = old.name, .valid = false, .alarm = Alarm::kDisconnected});
  }
  std::erase_if(watched_, [](const auto& entry) { return !entry.second.channel; });
  for (const SensorOfPv& sensor : sensors) {
    if (sensor.pv.empty() || watched_.contains(sensor.name)) continue;
    auto channel = std::make_unique<Channel>(
        sensor, std::bind_front(pass_on, std::ref(source_for(sensor.source))));
    watched_[sensor.name] = {sensor, std::move(channel)};
  }
  std::erase_if(sources_, [this](const auto& entry) {
    const auto uses = [&](const Watched& one) { return one.sensor.source == entry.first; };
    if (std::ranges::any_of(watched_ | std::views::values, uses)) return false;
    if (!entry.second->sign_off(kSignOffLimit))
      throw Error("'{}' could not sign off: {}", entry.first, entry.second->trouble());
    return true;
  });
}

void Forwarder::restate(const std::vector<std::string>& sensors, RunId run) {
  for (const std::string& name : sensors) {
    if (watched_.contains(name)) watched_.at(name).channel->restate(run);
  }
}

void Forwarder::tick() {
  for (const auto& [name, source] : sources_) {
    if (source->failed()) throw Error("the source '{}' has failed: {}", name, source->trouble());
  }
  for (const Watched& one : watched_ | std::views::values) one.channel->tick();
}

void Forwarder::sign_off() {
  std::vector<SensorOfPv> unwatched;
  for (const Watched& one : watched_ | std::views::values)
    unwatched.emplace_back(one.sensor).pv.clear();
  follow(unwatched);
}

}  // namespace halvard::epics
