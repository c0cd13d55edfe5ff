#include "serve/gateway/order_search.hpp"

#include "pipeline/ingest/orders/given_order.hpp"

namespace halvard::gateway {

OrderSearch::OrderSearch(log::Client& log, std::string timing_stream, Offset before,
                         std::function<void(std::optional<Offset>)> done)
    : log_(log), stream_(std::move(timing_stream)), before_(before), done_(std::move(done)) {
  begin_stretch();
}

void OrderSearch::begin_stretch() {
  all_lost_ = true;
  stride_ = std::min(stride_, before_.value);
  read(before_ - stride_);
}

void OrderSearch::read(Offset from) {
  const auto on_gap = [this](const log::Gap& gap) {
    gap.end < before_ ? read(gap.end) : end_stretch();
  };
  reader_ = log_.read({.stream = stream_, .from = from, .slice = {.whole = true}, .on_gap = on_gap},
                      [this](const log::Delivery& entry) { take(entry); });
}

void OrderSearch::take(const log::Delivery& entry) {
  if (stride_ > kStretch) {
    stride_ = std::max(stride_ / 4, kStretch);
    return begin_stretch();
  }
  all_lost_ = false;
  // The heads that 8c0f843 wrote do not tell, so there it reads back as far as an order.
  if (order_in(entry)) orders_end_ = entry.offset + 1;
  if (const auto told = decode<Record>(entry.head).value_or(Record()).orders_end)
    orders_end_ = told;
  if (entry.offset + 1 >= before_) end_stretch();
}

void OrderSearch::end_stretch() {
  if (orders_end_ || stride_ == before_.value) {
    reader_.reset();
    const Offset end = orders_end_.value_or(Offset{});
    return std::exchange(done_, {})(end == Offset{} ? std::nullopt : std::optional(end - 1));
  }
  before_ = before_ - stride_;
  if (all_lost_) stride_ *= 2;
  begin_stretch();
}

}  // namespace halvard::gateway
