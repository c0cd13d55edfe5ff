#include "storage/log/recovery_orders.hpp"

#include <algorithm>
#include <ranges>

namespace halvard::log {
namespace {

constexpr size_t kMaxOrders = 32;

}  // namespace

bool give_up_node(Chain& chain, RecoveryOrder order) {
  if (!chain.lists(order.node) || !chain.recovering()) return false;
  order.epoch = chain.open_epoch();
  std::erase_if(chain.orders, [&](const RecoveryOrder& other) {
    return other.epoch == order.epoch && other.node == order.node;
  });
  if (chain.orders.size() >= kMaxOrders) chain.orders.erase(chain.orders.begin());
  chain.orders.push_back(std::move(order));
  return true;
}

std::set<Address> unknown_members(const Chain& chain, const std::vector<Address>& known) {
  std::set<Address> unknown;
  if (!chain.recovering()) return unknown;
  for (const Member& member : chain.quorums | std::views::join) {
    if (std::ranges::count(known, member.address) == 0) unknown.insert(member.address);
  }
  return unknown;
}

}  // namespace halvard::log
