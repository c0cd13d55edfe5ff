#include "pipeline/retention/usage_watch.hpp"

#include "storage/archive/usage.hpp"

namespace halvard::retention {
namespace {

/// So that it asks at most 50 questions a second, in a cluster of any size.
constexpr Duration kPaceForEachArchiver = 20ms;
constexpr int kRoundsBelieved = 5;

}  // namespace

UsageWatch::UsageWatch(Env& env, log::Roster roster, const std::string& instrument)
    : env_(env),
      roster_(std::move(roster)),
      question_(Packet::of(archive::UsageRequest{instrument})),
      polls_(env, std::bind_front(&UsageWatch::hear, this)) {
  measure_again();
}

Duration UsageWatch::pace() const {
  return 1s + kPaceForEachArchiver * std::ssize(roster_.archivers);
}

void UsageWatch::measure_again() {
  measured_from_ = env_.now();
  take_round();
}

std::map<Address, uint64_t> UsageWatch::merge_sizes(const std::map<Address, uint64_t>& saved) {
  sizes_.insert(saved.begin(), saved.end());
  std::map<Address, uint64_t> known;
  for (const Address& archiver : roster_.archivers) {
    if (const auto size = sizes_.find(archiver); size != sizes_.end()) known.insert(*size);
  }
  return known;
}

void UsageWatch::take_round() {
  round_ = env_.after(pace(), [this] { take_round(); });
  std::erase_if(heard_, [this](const auto& one) {
    return env_.now() - one.second.at > kRoundsBelieved * pace();
  });
  for (const Address& archiver : roster_.archivers) polls_.ask(archiver, question_);
  polls_.end_round();
}

void UsageWatch::hear(const Address& archiver, const Message& message) {
  std::ignore = dispatch(message, [&](const archive::UsageReply& reply) {
    sizes_[archiver] = reply.used_bytes + reply.free_bytes;
    heard_[archiver] = {{reply.events_bytes.value_or(0), reply.used_bytes, reply.free_bytes},
                        reply.events_bytes.has_value(),
                        env_.now()};
  });
}

std::optional<Usage> UsageWatch::usage() const {
  Usage sum;
  size_t answers = 0;
  for (const Address& archiver : roster_.archivers) {
    if (roster_.retired_archivers.contains(archiver)) continue;
    if (!heard_.contains(archiver) || heard_.at(archiver).at < measured_from_) {
      if (!sizes_.contains(archiver)) sum.silent_bytes.reset();
      if (sum.silent_bytes) *sum.silent_bytes += sizes_.at(archiver);
      continue;
    }
    const Heard& heard = heard_.at(archiver);
    ++answers;
    sum.own_bytes += heard.usage.own_bytes;
    sum.used_bytes += heard.usage.used_bytes;
    sum.free_bytes += heard.usage.free_bytes;
  }
  const size_t asked = roster_.archivers.size() - roster_.retired_archivers.size();
  const bool enough =
      answers >= asked || (2 * answers > asked && env_.now() - measured_from_ > pace());
  return enough ? std::optional(sum) : std::nullopt;
}

std::vector<Address> UsageWatch::holders() const {
  std::vector<Address> found;
  for (const auto& [archiver, heard] : heard_) {
    if (heard.has_part) found.push_back(archiver);
  }
  return found;
}

}  // namespace halvard::retention
