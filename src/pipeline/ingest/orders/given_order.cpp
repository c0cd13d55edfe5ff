#include "pipeline/ingest/orders/given_order.hpp"

#include <fmt/format.h>

namespace halvard {
namespace {

/// So that an order stays small, however large its mask.
constexpr size_t kMostItemsNamed = 8;

template <typename Items, typename Name>
std::string name_first_items(const Items& items, Name name) {
  std::vector<std::string> names;
  for (const auto& item : items) {
    if (names.size() == kMostItemsNamed) break;
    names.push_back(name(item));
  }
  const size_t more = items.size() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "),
                     more == 0 ? "" : fmt::format(" and {} more", more));
}

std::string detail_of(const Command& command) {
  using Kind = Command::Kind;
  if (command.kind == Kind::kSetHistogram) return command.histogram.name;
  if (command.kind == Kind::kSetVetoMask) return fmt::format("{:#x}", command.veto_mask);
  if (command.kind == Kind::kSetDescription) {
    return name_first_items(command.parts, [](const auto& part) { return part.first; });
  }
  if (command.kind != Kind::kSetMask) return command.name;
  if (command.mask.empty()) return "no pixel";
  return name_first_items(command.mask, [](const PixelRange& range) {
    return range.first == range.last ? fmt::format("{}", range.first)
                                     : fmt::format("{}-{}", range.first, range.last);
  });
}

}  // namespace

std::optional<GivenOrder> order_in(const log::Delivery& entry) {
  std::optional<GivenOrder> order = decode<GivenOrder>(Bytes::join(entry.parts));
  if (order && order->entry != entry.offset) order.reset();
  return order;
}

GivenOrder summarise_order(const Command& command, const CommandReply& reply, int64_t time_ns) {
  return {.kind = command.kind,
          .noted = command.noted,
          .by = command.by,
          .time_ns = time_ns,
          .era = reply.era,
          .at = reply.at,
          .run = reply.run,
          .detail = detail_of(command)};
}

}  // namespace halvard
