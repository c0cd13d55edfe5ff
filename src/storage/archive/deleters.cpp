#include "storage/archive/deleters.hpp"

#include <algorithm>

#include "storage/archive/stream_names.hpp"

namespace halvard::archive {

Deleter& Deleters::of(const Instrument& instrument) {
  if (deleters_.contains(instrument.name)) return deleters_.at(instrument.name);
  std::vector<std::string> with_events;
  for (const auto& [name, files] : context_.directory->streams.now()) {
    if (is_within(name, instrument.name) && has_events(instrument, name))
      with_events.push_back(name);
  }
  const auto elsewhere = [this](const std::string& name) -> std::optional<log::Ranges> {
    if (keepers_.contains(name)) return keepers_.at(name).elsewhere();
    return log::Ranges{{Offset{}, Offset::max()}};
  };
  return deleters_
      .try_emplace(instrument.name, context_.env, context_.log, context_.directory, instrument,
                   with_events, elsewhere)
      .first->second;
}

DeleteReply Deleters::add(const std::string& instrument, const std::vector<Deletion>& deletions) {
  const auto deleter = deleters_.find(instrument);
  if (deleter == deleters_.end()) return {.done = true};
  context_.idleness.end();
  deleter->second.add(deletions);
  return deleter->second.progress();
}

bool Deleters::busy() const {
  return std::ranges::any_of(deleters_, [](const auto& one) { return one.second.busy(); });
}

std::optional<uint64_t> Deleters::digest_to_share(const std::string& instrument) const {
  for (const auto& [name, keeper] : keepers_) {
    if (!keeper.check().done() && is_within(name, instrument)) return std::nullopt;
  }
  const Deleter& deleter = deleters_.at(instrument);
  return deleter.checked() ? std::optional(deleter.digest()) : std::nullopt;
}

std::map<std::string, std::optional<uint64_t>> Deleters::digests_to_share() const {
  std::map<std::string, std::optional<uint64_t>> digests;
  for (const auto& [instrument, deleter] : deleters_)
    digests[instrument] = digest_to_share(instrument);
  return digests;
}

void Deleters::start_telling(const Instrument& instrument) {
  if (!options_.make_deletions_listener) return;
  listeners_[instrument.name] = {
      options_.make_deletions_listener(context_.env, context_.log, instrument)};
}

void Deleters::tick() {
  for (const auto& [archiver, instrument] : std::exchange(owed_deletions_, {})) {
    if (!digest_to_share(instrument)) continue;
    context_.port.send(
        archiver, Packet::of(KnownDeletions{instrument, deleters_.at(instrument).deletions().all}));
  }
  for (auto& [instrument, listener] : listeners_) tell(instrument, listener);
}

// After a restore, a stream is not checked until its source goes on, which may be never.
void Deleters::tell(const std::string& instrument, Listener& listener) const {
  const Deleter& deleter = deleters_.at(instrument);
  const auto give = [&](const std::vector<Deletion>& orders) {
    const std::tuple now(deleter.digest(), deleter.checked(), orders.size());
    if (std::exchange(listener.told, now) != now) listener.tell(orders);
  };
  digest_to_share(instrument) ? give(deleter.deletions().all) : give(deleter.proven());
}

void Deleters::add_to(Report& report) const {
  for (const auto& [instrument, deleter] : deleters_) {
    if (!deleter.checked()) {
      report.problems.push_back(fmt::format(
          "It has not found its deletions of {} in the log's history yet. After a restore it "
          "waits for timing's next pulse, and the log keeps the events that they cover.",
          instrument));
    }
    const std::string& failure = deleter.failure();
    if (failure.empty()) continue;
    report.problems.push_back(
        fmt::format("Deleting events of {} fails, and is tried again: {}.", instrument, failure));
  }
}

}  // namespace halvard::archive
