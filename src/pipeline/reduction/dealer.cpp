#include "pipeline/reduction/dealer.hpp"

#include "model/shares/stripe_names.hpp"

namespace halvard::reduction {
namespace {

constexpr Duration kLeastJobPatience = 1s;
constexpr Duration kDealAgainAfter = 250ms;
/// A failure that may be one reducer's own ends the reduction once so many have met it.
constexpr size_t kMostFailures = 3;
/// Beyond those that the reducers can take, so that each finds some of its own stripes.
constexpr size_t kSpareJobs = 64;

}  // namespace

Dealer::Dealer(Host& host, const Instrument& instrument, const ReductionOrder& order,
               std::function<void(const Job&, JobReply)> on_reply)
    : host_(host),
      instrument_(instrument),
      hire_(Packet::of(Hire{instrument.name, order})),
      on_reply_(std::move(on_reply)) {
  tick();
}

void Dealer::add(std::vector<Job> jobs, std::vector<Window> windows) {
  const auto shared = std::make_shared<const std::vector<Window>>(std::move(windows));
  for (Job& job : jobs) {
    job.id = ++last_id_;
    const std::string stream = pieces::stripe_stream(instrument_.stream_of(job.source), job.stripe);
    Open& open = jobs_[last_id_] = {std::move(job), shared};
    for (const Address& address : reducers_for(host_.pieces.roster(), instrument_, stream))
      open.reducers.push_back(&reducers_[address]);
  }
  deal();
}

bool Dealer::is_full() const {
  size_t capacity = kSpareJobs;
  for (const auto& [address, reducer] : reducers_) capacity += reducer.capacity;
  return jobs_.size() >= capacity;
}

void Dealer::dial(const Address& address) {
  Reducer& reducer = reducers_.at(address);
  reducer.quiet_since = host_.env.now();
  reducer.link = host_.env.dial(address);
  reducer.link->on_close = [this, &address](const std::string& /*reason*/) { hang_up(address); };
  reducer.link->on_message = [this, &address, &reducer](const Message& message) {
    if (!dispatch(
            message, [&](Capacity capacity) { reducer.capacity = capacity.jobs; },
            [&](JobReply reply) { take(reducer, std::move(reply)); })) {
      return hang_up(address);
    }
    reducer.quiet_since = reducer.owed.empty() ? std::nullopt : std::optional(host_.env.now());
    deal();
  };
  reducer.link->send_packet(hire_);
}

void Dealer::hang_up(const Address& address) {
  reducers_.at(address) = {.redial = host_.env.after(kLeastJobPatience, [this] { deal(); })};
  deal();
}

void Dealer::tick() {
  ticking_ = host_.env.after(kDealAgainAfter, [this] { tick(); });
  deal();
}

Duration Dealer::patience() const {
  return kLeastJobPatience + 3 * usual_time_;
}

Dealer::Reducer* Dealer::choose(const Open& open) const {
  const Instant overdue = host_.env.now() - patience();
  const auto is_on_it = [&](const Reducer* one) {
    return one->owed.contains(open.job.id) && one->owed.at(open.job.id) > overdue;
  };
  if (std::ranges::any_of(open.reducers, is_on_it)) return nullptr;
  Reducer* freest = nullptr;
  size_t looked_at = 0;
  for (Reducer* one : open.reducers) {
    if (one->redial.waiting() || one->owed.contains(open.job.id) ||
        (one->quiet_since && *one->quiet_since <= overdue)) {
      continue;
    }
    if (!one->link) return one;
    if (one->owed.size() < one->capacity &&
        (freest == nullptr || one->owed.size() < freest->owed.size())) {
      freest = one;
    }
    if (++looked_at == log::kArchiveCopies) break;
  }
  return freest;
}

void Dealer::deal() {
  for (auto& [id, open] : jobs_) {
    Reducer* const chosen = choose(open);
    if (chosen == nullptr) continue;
    if (!chosen->link) {
      dial(std::ranges::find(reducers_, chosen, [](auto& one) { return &one.second; })->first);
      continue;
    }
    Job job = open.job;
    job.windows = *open.windows;
    chosen->link->send(job);
    chosen->owed[id] = host_.env.now();
    chosen->quiet_since = chosen->quiet_since.value_or(host_.env.now());
  }
}

void Dealer::take(Reducer& reducer, JobReply reply) {
  const auto owed = reducer.owed.extract(reply.id);
  const auto found = jobs_.find(reply.id);
  if (!owed || found == jobs_.end()) return;
  usual_time_ += (host_.env.now() - owed.mapped() - usual_time_) / 8;
  Open& open = found->second;
  if (!reply.failure.empty() && !reply.is_final) {
    std::erase(open.reducers, &reducer);
    if (++open.failures < kMostFailures && !open.reducers.empty()) return;
  }
  on_reply_(jobs_.extract(found).mapped().job, std::move(reply));
}

}  // namespace halvard::reduction
