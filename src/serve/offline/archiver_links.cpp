#include "serve/offline/archiver_links.hpp"

#include <algorithm>

#include "serve/offline/archiver_patience.hpp"

namespace halvard::offline {
namespace {

/// The last archiver gets this, and twice as long as the others took.
constexpr Duration kLeastWaitForLast = 50ms;

}  // namespace

ArchiverLinks::ArchiverLinks(Env& env, const std::vector<Address>& archivers,
                             const std::string& instrument, std::function<void(Surveys)> on_surveys)
    : env_(env),
      survey_request_(Packet::of(SurveyRequest{instrument})),
      on_surveys_(std::move(on_surveys)) {
  for (const Address& address : archivers) dial(address);
}

void ArchiverLinks::dial(const Address& address) {
  Archiver& archiver = archivers_[address];
  archiver.link = env_.dial(address);
  archiver.link->on_close = [this, address](const std::string& /*reason*/) { on_closed(address); };
  archiver.link->on_message = [this, address, &archiver](const Message& message) {
    const auto on_survey = [&](ArchiveSummary survey) { take_survey(address, std::move(survey)); };
    const auto on_reply = [&](ReadReply reply) { take_reply(address, std::move(reply)); };
    if (!dispatch(message, on_survey) && (archiver.sent == 0 || !dispatch(message, on_reply)))
      on_closed(address);
  };
  archiver.link->send_packet(survey_request_);
  archiver.surveyed_at = archiver.surveyed_at.value_or(env_.now());
}

// Whoever then misses an entry asks for a survey, which waits for a restart.
void ArchiverLinks::on_closed(const Address& address) {
  Archiver& archiver = archivers_.at(address);
  archiver.sent = 0;
  archiver.surveyed_at = archiver.surveyed_at.value_or(env_.now());
  archiver.redial = env_.after(kDialAgainAfter, [this, address] { dial(address); });
  const Address closed = address;  // NOLINT(performance-*): the link's callback owns `address`
  archiver.link.reset();
  if (surveys_.erase(closed) > 0) on_surveys_(surveys_);
  for (const std::weak_ptr<Asking>& owed : std::exchange(archiver.queue, {})) {
    if (const std::shared_ptr<Asking> asking = owed.lock()) go_on(asking);
  }
  check_survey();
}

void ArchiverLinks::survey(Wait wait, std::function<void()> done) {
  wait_ = wait;
  on_surveyed_ = std::move(done);
  survey_began_ = env_.now();
  for (auto& [address, archiver] : archivers_) {
    if (archiver.surveyed_at) continue;
    archiver.surveyed_at = survey_began_;
    archiver.link->send_packet(survey_request_);
  }
  check_survey();
}

void ArchiverLinks::take_survey(const Address& address, ArchiveSummary survey) {
  archivers_.at(address).surveyed_at.reset();
  surveys_[address] = std::make_shared<const ArchiveSummary>(std::move(survey));
  on_surveys_(surveys_);
  check_survey();
}

// Each wait runs from when the archiver was first asked, so one that is gone costs it only once.
void ArchiverLinks::check_survey() {
  if (!on_surveyed_) return;
  std::vector<const Archiver*> missing;
  for (const auto& [address, archiver] : archivers_) {
    if (archiver.surveyed_at) missing.push_back(&archiver);
  }
  Duration patience = patience_for_archivers(missing.size(), archivers_.size());
  if (wait_ == Wait::kForAllButOne && missing.size() == 1 && archivers_.size() > 1) {
    const Duration others_took = env_.now() - survey_began_;
    patience = missing[0]->link ? std::min(patience, kLeastWaitForLast + 2 * others_took) : 0s;
  }
  Instant until = env_.now();
  for (const Archiver* archiver : missing)
    until = std::max(until, archiver->surveyed_at.value_or(until) + patience);
  survey_deadline_ =
      env_.after(until - env_.now(), [this] { std::exchange(on_surveyed_, nullptr)(); });
}

void ArchiverLinks::ask(Question question, OnReplies done) {
  const auto asking = askings_.emplace_back(std::make_shared<Asking>());
  asking->question = std::move(question);
  asking->done = std::move(done);
  const std::weak_ptr<Asking> weak = asking;
  asking->deadline = env_.after(asking->question.patience, [this, weak] { finish(weak.lock()); });
  const auto moved_since = [this, &asked = asking->asked](Instant since) {
    return std::ranges::any_of(
        asked, [&](const Address& one) { return archivers_.at(one).replied_at > since; });
  };
  asking->hedge.emplace(env_, usual_, budget_,
                        Hedge::Work{moved_since, [this, weak] { ask_next(weak.lock()); }});
  ask_next(asking);
  if (asking->owed == 0) finish(asking);
}

void ArchiverLinks::ask_next(const std::shared_ptr<Asking>& asking) {
  std::vector<Address>& left = asking->question.archivers;
  std::erase_if(left, [this](const Address& one) { return !surveys_.contains(one); });
  if (left.empty()) return;
  const auto next = std::ranges::min_element(left, {}, [this](const Address& one) {
    const Archiver& archiver = archivers_.at(one);
    return std::pair(archiver.surveyed_at.has_value(), archiver.queue.size());
  });
  Archiver& archiver = archivers_.at(asking->asked.emplace_back(*next));
  left.erase(next);
  ++asking->owed;
  archiver.queue.push_back(asking);
  send_more(archiver);
}

void ArchiverLinks::send_more(Archiver& archiver) {
  auto& queue = archiver.queue;
  queue.erase(std::remove_if(queue.begin() + static_cast<ptrdiff_t>(archiver.sent), queue.end(),
                             [](const std::weak_ptr<Asking>& one) { return one.expired(); }),
              queue.end());
  // One place is kept for a survey.
  while (archiver.sent < std::min(queue.size(), kMaxOpenReads - 1)) {
    archiver.link->send(queue[archiver.sent++].lock()->question.request);
  }
}

void ArchiverLinks::take_reply(const Address& address, ReadReply reply) {
  Archiver& archiver = archivers_.at(address);
  const std::shared_ptr<Asking> asking = archiver.queue.front().lock();
  archiver.queue.pop_front();
  --archiver.sent;
  archiver.replied_at = env_.now();
  send_more(archiver);
  if (!asking) return;
  if (asking->question.settles(address, asking->replies.emplace_back(std::move(reply))))
    return finish(asking);
  go_on(asking);
}

void ArchiverLinks::go_on(const std::shared_ptr<Asking>& asking) {
  --asking->owed;
  ask_next(asking);
  if (asking->owed == 0) finish(asking);
}

void ArchiverLinks::finish(const std::shared_ptr<Asking>& asking) {
  if (asking->hedge) asking->hedge->finish();
  askings_.remove(asking);
  asking->done(std::move(asking->replies));
}

}  // namespace halvard::offline
