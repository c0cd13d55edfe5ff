#include "pipeline/tree/parent_services.hpp"

namespace halvard::tree {

void ParentServices::admit(std::unique_ptr<Link> link, const Message& request) {
  if (open_.size() >= kMaxSessions) return;
  const uint64_t id = next_id_++;
  const auto end = [this, id] { open_.erase(id); };
  std::unique_ptr<ParentService> service;
  const bool understood = dispatch(
      request,
      [&](const Subscribe& subscription) {
        if (is_valid(instrument_, subscription.set) &&
            subscription.frontier.size() == subscription.set.shares.size()) {
          service = subscriber_(*link, subscription, end);
        }
      },
      [&](const SumRequest& sum) {
        if (is_valid(instrument_, sum.set)) service = summer_(*link, sum);
      });
  if (!understood || !service) return;
  link->on_message = [end, &work = *service](const Message& message) {
    if (!dispatch(message, [&](Skip skip) { work.skip(skip); })) end();
  };
  link->on_close = [end](const std::string& /*reason*/) { end(); };
  open_[id] = {std::move(link), std::move(service)};
}

void ParentServices::add_to(Report& report) const {
  report.metrics["subscriptions"] = static_cast<double>(open_.size());
  for (const auto& [id, open] : open_) open.service->add_to(report);
}

}  // namespace halvard::tree
