#include "platform/route_watch.hpp"

#include <fmt/format.h>

#include <utility>

namespace halvard::shell {
namespace {

constexpr Duration kRouteReviewInterval = 1s;

}  // namespace

void RouteWatch::add(const std::shared_ptr<Connection>& connection, Address peer,
                     std::string host) {
  if (!network_.edition) return;
  dialled_.push_back({connection, std::move(peer), std::move(host)});
  if (!reviewing_.waiting()) reviewing_ = loop_.after(kRouteReviewInterval, [this] { review(); });
}

void RouteWatch::review() {
  std::erase_if(dialled_, [](const Dialled& one) { return one.connection.expired(); });
  if (dialled_.empty()) return;
  reviewing_ = loop_.after(kRouteReviewInterval, [this] { review(); });
  const std::shared_ptr<const void> edition = network_.edition();
  if (std::exchange(edition_, edition) == edition) return;
  for (const Dialled& one : dialled_) {
    const std::shared_ptr<Connection> connection = one.connection.lock();
    if (!connection || !connection->open()) continue;
    if (const auto route = network_.route(one.peer); route && route->host != one.host) {
      connection->fail(fmt::format("{} has moved to {}", one.peer, route->host));
    }
  }
}

}  // namespace halvard::shell
