#include "pipeline/retention/errand.hpp"

namespace halvard::retention {
namespace {

constexpr Duration kErrandRound = 250ms;
constexpr Duration kErrandPatience = 5s;

}  // namespace

Errand::Errand(Env& env, const std::vector<Address>& archivers,
               const archive::DeleteRequest& request, std::function<void(bool)> done)
    : env_(env),
      request_(Packet::of(request)),
      done_(std::move(done)),
      polls_(env,
             [this](const Address& archiver, const Message& message) {
               const std::optional<archive::DeleteReply> reply =
                   decode<archive::DeleteReply>(message.body);
               if (!reply || !awaited_.contains(archiver)) return;
               awaited_[archiver] = env_.now();
               if (!reply->done && reply->failure.empty()) return;
               awaited_.erase(archiver);
               // One that has no part in the instrument does not keep the orders.
               carried_out_ = carried_out_ || (reply->done && !reply->taken.empty());
             }),
      round_(env.after({}, [this] { take_round(); })) {
  for (const Address& archiver : archivers) awaited_[archiver] = env.now();
}

void Errand::take_round() {
  std::erase_if(awaited_,
                [this](const auto& one) { return env_.now() - one.second > kErrandPatience; });
  if (awaited_.empty()) return std::function(done_)(carried_out_);
  round_ = env_.after(kErrandRound, [this] { take_round(); });
  for (const auto& [archiver, heard] : awaited_) polls_.ask(archiver, request_);
  polls_.end_round();
}

}  // namespace halvard::retention
