#include "serve/queries/result_shelf.hpp"

#include "serve/api/limits.hpp"
#include "serve/api/refusal.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxHeldResultBytes = size_t{128} << 20;

}  // namespace

std::shared_ptr<const ResultValues> ResultShelf::find(const Result& result) {
  const auto found = std::ranges::find(held_, result.at.value(), &Held::at);
  if (found == held_.end()) {
    read(held_.emplace_front(Held{*result.at}));
  } else {
    held_.splice(held_.begin(), held_, found);
  }
  Held& held = held_.front();
  if (!held.failure.empty())
    throw Refusal(Status::kGone, "a result's values are lost: {}", held.failure);
  // A failure is forgotten in time, since an archive may be restored.
  held.used_at = env_.now();
  return held.values;
}

void ResultShelf::read(Held& held) {
  const auto on_gone = [this, &held](const std::string& cause) {
    held.failure = cause;
    on_ready_();
  };
  const auto on_entry = [this, &held](const log::Delivery& delivery) {
    const Bytes body = Bytes::join(delivery.parts);
    std::optional<ResultValues> values = decode<ResultValues>(body);
    held.failure.clear();
    if (values && !values->columns.empty()) {
      held.values = std::make_shared<const ResultValues>(std::move(*values));
      held.bytes = body.size();
    } else {
      held.failure = fmt::format("entry {} of {} cannot be decoded", delivery.offset, stream_);
    }
    on_ready_();
    held.reader.reset();
  };
  held.reader = log_.read(
      {.stream = stream_, .from = held.at, .slice = {.whole = true}, .on_gone = on_gone}, on_entry);
}

void ResultShelf::sweep() {
  size_t bytes = 0;
  held_.remove_if([&](const Held& held) {
    return (bytes += held.bytes) > kMaxHeldResultBytes || env_.now() - held.used_at > kLinger;
  });
}

}  // namespace halvard::gateway
