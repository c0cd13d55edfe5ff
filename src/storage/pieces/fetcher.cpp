#include "storage/pieces/fetcher.hpp"

#include <algorithm>

#include "model/shares/stripe_names.hpp"
#include "runtime/durations.hpp"
#include "storage/log/archiver_order.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::pieces {
namespace {

/// A few windows' pieces.
constexpr double kFetchHedges = 32;
/// The most background fetches under way, through this machine's port and within the machine.
constexpr double kMostFarFetches = 16;
constexpr double kMostNearFetches = 64;
/// A reader that has had to go to the archives goes there first for so many further pieces.
constexpr uint64_t kArchivedAhead = 256;

}  // namespace

std::string Fetcher::stripe_of(const Job& job) {
  return stripe_stream(job.request.fetch.name.stream, job.request.fetch.name.stripe);
}

Fetcher::Fetcher(Env& env, log::Roster roster)
    : env_(env),
      roster_(std::move(roster)),
      near_credit_(env, kMostNearFetches, kMostNearFetches),
      far_credit_(env, 1, kMostFarFetches),
      usual_(kLeastPatience, kMostPatience),
      budget_(kFetchHedges),
      delays_(env, kLeastPatience),
      links_(env, {.on_message =
                       [this](const Address& host, const Message& message) {
                         return dispatch(message,
                                         [&](Fetched answer) { take(host, std::move(answer)); });
                       },
                   .on_change = [this](const Address& host) { on_link_change(host); }}) {}

void Fetcher::prepare(const std::string& stream, const log::Slice& slice) {
  const auto layout = roster_.layouts.find(stream);
  if (layout == roster_.layouts.end() || slice.share_count != layout->second.shares) return;
  const std::vector<Stripe>& stripes = layout->second.stripes;
  for (const Share share : slice.shares) {
    const auto after = std::ranges::upper_bound(stripes, share, {}, &Stripe::first_share);
    if (after == stripes.begin()) continue;
    for (const Address& host : std::prev(after)->keepers) links_.dial(host);
  }
}

Fetcher::Ticket Fetcher::fetch(Request request) {
  const uint64_t id = request.fetch.id = ++last_id_;
  Job& job = jobs_[id];
  job.request = std::move(request);
  if (const auto last = archived_.find(stripe_of(job)); last != archived_.end()) {
    const auto [reader_from, number] = last->second;
    job.archives_first = !job.request.keepers_only && job.request.reader_from == reader_from &&
                         job.request.fetch.number < number + kArchivedAhead;
  }
  const auto moved_since = [this, id, &job, began = env_.now()](Instant since) {
    if (job.asked.contains(job.request.neighbour) && since < began + kSyncAwaited) return true;
    return job.queued || std::ranges::any_of(job.asked, [&](const Address& host) {
             return delays_.moved_since(host, id, since);
           });
  };
  job.hedge.emplace(env_, usual_, budget_, Hedge::Work{moved_since, [this, id, &job] {
                                                         // So that a link that has died in silence
                                                         // is noticed.
                                                         for (const Address& host : job.asked)
                                                           links_.send(host, Packet::of(Greet{}));
                                                         ask_next(id, job);
                                                       }});
  ask_next(id, job);
  return {nullptr, [this, id](void* /*nothing*/) { jobs_.erase(id); }};
}

// A stripe's first keeper serves the readers beside it, so a reader from afar does better
// elsewhere.
std::vector<Address> Fetcher::keepers_in_order(const Job& job) const {
  const Name& name = job.request.fetch.name;
  const auto layout = roster_.layouts.find(name.stream);
  const bool planned =
      layout != roster_.layouts.end() && name.stripe < layout->second.stripes.size();
  const Address* const home =
      planned ? layout->second.stripes[name.stripe].keepers.data() : nullptr;
  std::vector<Address> keepers;
  for (const uint16_t number : job.request.keepers) {
    if (number < roster_.logs.size()) keepers.push_back(roster_.logs[number]);
  }
  const std::set<Address> slow = delays_.slow(keepers);
  std::ranges::stable_sort(keepers, {}, [&](const Address& host) {
    const bool near = std::ranges::count(roster_.near, host) != 0;
    return std::tuple(host != job.request.neighbour, host == job.request.stood_in_for && !near,
                      slow.contains(host), !near, (home != nullptr && host == *home) != near);
  });
  return keepers;
}

std::optional<Address> Fetcher::next_host(Job& job) const {
  const auto first_of = [&](const std::vector<Address>& hosts) -> std::optional<Address> {
    for (const Address& host : hosts) {
      if (job.asked.contains(host) || job.lacking.contains(host)) continue;
      if (links_.up(host)) return host;
      job.unsure.insert(host);
    }
    return std::nullopt;
  };
  const auto own_archiver = [&] {
    const std::string stripe = stripe_of(job);
    std::vector<Address> likely = archivers_of(roster_, stripe);
    const auto last = last_archiver_.find(stripe);
    if (last != last_archiver_.end() && std::ranges::count(likely, last->second) == 0)
      likely.insert(likely.begin(), last->second);
    return first_of(likely);
  };
  if (auto own = job.archives_first ? own_archiver() : std::nullopt) return own;
  if (auto keeper = first_of(keepers_in_order(job)); keeper || job.request.keepers_only)
    return keeper;
  if (auto own = own_archiver()) return own;
  // Other archivers have only what was stood in for, or has not been moved yet.
  if (!job.asked.empty()) return std::nullopt;
  if (job.archivers.size() != roster_.archivers.size())
    job.archivers = log::archiver_order(roster_, stripe_of(job));
  return first_of(job.archivers);
}

void Fetcher::ask_next(uint64_t id, Job& job) {
  if (job.again.waiting() || job.queued) return;
  if (const std::optional<Address> host = next_host(job)) {
    if (!has_credit(id, job, *host)) return;
    job.asked.insert(*host);
    job.unsure.erase(*host);
    delays_.asked(*host, id);
    job.request.fetch.shares_disk = *host == job.request.neighbour;
    links_.send(*host, Packet::of(job.request.fetch));
  } else if (job.asked.empty() || !job.lacking.empty()) {
    job.again = env_.after(kReviewInterval, [this, id, &job] { start_over(id, job); });
    job.step.reset();
  }
}

bool Fetcher::has_credit(uint64_t id, Job& job, const Address& host) {
  if (!job.request.background) return true;
  // A machine without a log node takes in no live pieces, and all its fetches come from afar.
  const bool far = !roster_.near.empty() && std::ranges::count(roster_.near, host) == 0;
  BackgroundCredit& credit = far ? far_credit_ : near_credit_;
  if (!job.step || job.credit != &credit) {
    job.credit = &credit;
    job.queued = true;
    job.step = credit.request([this, id, &job] {
      job.queued = false;
      ask_next(id, job);
    });
  }
  return !job.queued;
}

void Fetcher::start_over(uint64_t id, Job& job) {
  // The round is not over if a late answer has kept the other archivers from being asked.
  if (job.asked.empty() && next_host(job)) return ask_next(id, job);
  // Asked in any other order, it may have moved from the keepers to the archives in between.
  const bool all_lack =
      !std::exchange(job.archives_first, false) && job.asked.empty() && job.unsure.empty();
  // A keeper that this process has not heard of yet has not been asked at all.
  const bool gone =
      all_lack && (keepers_in_order(job).size() == job.request.keepers.size() || job.written_off ||
                   (job.request.gives_up_unknown && job.request.gives_up_unknown()));
  job.lacking.clear();
  job.unsure.clear();
  ask_next(id, job);
  if (gone && job.request.on_gone) std::exchange(job.request.on_gone, {})(false);
}

void Fetcher::take(const Address& host, Fetched answer) {
  delays_.answered(host, answer.id);
  const auto found = jobs_.find(answer.id);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  if (answer.busy && job.credit != nullptr) job.credit->give_way();
  if (answer.where && host == job.request.neighbour) {
    const auto on_whereabouts = std::move(job.request.on_whereabouts);
    jobs_.erase(found);
    return on_whereabouts(*answer.where);
  }
  if (answer.parts.size() == job.request.fetch.ranges.size()) {
    job.hedge->finish();
    if (std::ranges::count(roster_.archivers, host) != 0) {
      archived_[stripe_of(job)] = {job.request.reader_from, job.request.fetch.number};
      last_archiver_[stripe_of(job)] = host;
    } else if (job.archives_first) {
      archived_.erase(stripe_of(job));
    }
    const auto on_parts = std::move(job.request.on_parts);
    jobs_.erase(found);
    return on_parts(std::move(answer.parts));
  }
  job.asked.erase(host);
  job.lacking.insert(host);
  if (answer.lack == Lack::kUnsure) job.unsure.insert(host);
  if (answer.lack == Lack::kWrittenOff) job.written_off = true;
  ask_next(answer.id, job);
  if (answer.lack == Lack::kDeleted && job.request.on_gone)
    std::exchange(job.request.on_gone, {})(true);
}

void Fetcher::on_link_change(const Address& host) {
  const bool up = links_.up(host);
  if (!up) delays_.failed(host);
  for (auto& [id, job] : jobs_) {
    if (up ? !job.unsure.contains(host) : job.asked.erase(host) == 0) continue;
    job.again.cancel();
    ask_next(id, job);
  }
}

}  // namespace halvard::pieces
