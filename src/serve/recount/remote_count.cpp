#include "serve/recount/remote_count.hpp"

#include <fmt/format.h>

#include <ranges>

namespace halvard::recount {
namespace {

/// A request is large beside its reply, and short beside the patience.
constexpr uint64_t kLeastJobEvents = 16'000'000;
constexpr uint64_t kMostJobEvents = 256'000'000;
constexpr uint64_t kJobsForEachArchiver = 4;

}  // namespace

RemoteCount::RemoteCount(Env& env, const std::vector<RunningArchiver>& archivers,
                         const CountRules& rules, Sums& sums)
    : env_(env), sums_(sums) {
  const Packet packet = Packet::of(rules);
  for (const RunningArchiver& running : archivers) {
    dial(archivers_.emplace_back(Archiver{running}), packet);
  }
}

void RemoteCount::add(const std::vector<PieceList>& lists) {
  uint64_t blocks = 0;
  for (const PieceList& list : lists) {
    for (const ListedPiece& piece : list.pieces) blocks += piece.blocks;
  }
  const uint64_t even =
      blocks * events::kBlockEvents / (1 + archivers_.size() * kJobsForEachArchiver);
  for (PieceList& list : cut_up(lists, std::clamp(even, kLeastJobEvents, kMostJobEvents))) {
    jobs_[++last_job_] = {std::move(list)};
  }
  deal();
}

bool RemoteCount::may_take(const Archiver& archiver, const Job& job) {
  const auto& [address, streams] = archiver.running;
  const auto held = streams.find(job.list.stripe);
  const store::OffsetRange wanted{job.list.pieces.front().number,
                                  job.list.pieces.back().number + 1};
  return held != streams.end() && !job.lacking.contains(address) &&
         !log::in_both({wanted}, held->second).empty();
}

void RemoteCount::deal() {
  // Each archiver with so many requests open gets a job that so many others are doing.
  const auto offer = [this](size_t open, size_t owed) {
    for (Archiver& archiver : archivers_) {
      if (archiver.open.size() != open) continue;
      const auto suits = [&](const auto& one) {
        return one.second.owed == owed && may_take(archiver, one.second);
      };
      const auto take_first = [&](auto&& jobs) {
        const auto job = std::ranges::find_if(jobs, suits);
        if (job != jobs.end()) ask(archiver, job->first, job->second);
      };
      // Of the jobs that others have, the last is the furthest from being done.
      owed == 0 ? take_first(jobs_) : take_first(jobs_ | std::views::reverse);
    }
  };
  for (size_t open = 0; open < CountRequest::kMaxOpen; ++open) offer(open, 0);
  offer(0, 1);
  offer(0, 2);
  std::erase_if(jobs_, [this](const auto& one) {
    const Job& job = one.second;
    const auto takes = [&job](const Archiver& archiver) { return may_take(archiver, job); };
    if (job.owed > 0 || std::ranges::any_of(archivers_, takes)) return false;
    uncounted_.push_back(job.list);
    return true;
  });
}

void RemoteCount::dial(Archiver& archiver, const Packet& rules) {
  archiver.link = env_.dial(archiver.running.address);
  archiver.link->on_close = [this, &archiver](const std::string& reason) {
    give_up(archiver, reason);
  };
  archiver.link->on_message = [this, &archiver](const Message& message) {
    const auto on_reply = [&](CountReply reply) { take(archiver, std::move(reply)); };
    if (archiver.open.empty() || !dispatch(message, on_reply))
      give_up(archiver, "its reply is malformed");
  };
  archiver.link->send_packet(rules);
}

void RemoteCount::ask(Archiver& archiver, uint64_t id, Job& job) {
  archiver.link->send(CountRequest{job.list});
  ++job.owed;
  archiver.open.push_back(id);
  if (archiver.open.size() == 1) await_reply(archiver);
}

void RemoteCount::await_reply(Archiver& archiver) {
  if (archiver.open.empty()) return archiver.patience.cancel();
  archiver.patience =
      env_.after(kPatience, [this, &archiver] { give_up(archiver, "it is silent"); });
}

void RemoteCount::take(Archiver& archiver, CountReply reply) {
  if (!reply.failure.empty()) return give_up(archiver, reply.failure);
  if (const auto job = jobs_.find(archiver.open.front()); job != jobs_.end()) {
    const PieceList& list = job->second.list;
    if (!add_reply(reply, list.source, sums_)) return give_up(archiver, "its counts are malformed");
    events_ += reply.tallies.saved;
    // The rest is a new job, so that no other reply to this one is added.
    if (!reply.uncounted.empty()) {
      Job& rest = jobs_[++last_job_] = {{list.source, list.stripe, std::move(reply.uncounted)},
                                        job->second.lacking};
      rest.lacking.insert(archiver.running.address);
    }
    jobs_.erase(job);
  }
  archiver.open.pop_front();
  await_reply(archiver);
  deal();
}

void RemoteCount::give_up(Archiver& archiver, const std::string& cause) {
  fmt::print(stderr, "counting without {}: {}\n", archiver.running.address, cause);
  for (const uint64_t id : archiver.open) {
    if (jobs_.contains(id)) --jobs_.at(id).owed;
  }
  archivers_.remove_if([&archiver](const Archiver& one) { return &one == &archiver; });
  deal();
}

}  // namespace halvard::recount
