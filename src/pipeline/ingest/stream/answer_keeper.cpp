#include "pipeline/ingest/stream/answer_keeper.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "pipeline/ingest/orders/given_order.hpp"

namespace halvard::ingest {
namespace {

/// More would make each command write megabytes.
constexpr size_t kMaxCopiedAnswers = 65'536;
constexpr Duration kCopyRetryWait = 1s;

}  // namespace

AnswerKeeper::AnswerKeeper(Env& env, log::Client& log, blobs::Client& blobs,
                           const Instrument& instrument, SourceIndex source,
                           std::function<void()> on_restored)
    : env_(env),
      log_(log),
      blobs_(blobs),
      instrument_(instrument),
      source_(source),
      on_restored_(std::move(on_restored)) {}

void AnswerKeeper::open(KeptAnswers& kept, const StreamState& state, Offset next) {
  kept_ = &kept;
  state_ = &state;
  committed_ = next;
}

void AnswerKeeper::close() {
  kept_ = nullptr;
  state_ = nullptr;
  reader_.reset();
  fetching_copy_.cancel();
}

void AnswerKeeper::on_committed(Offset end) {
  committed_ = end;
  copy();
}

void AnswerKeeper::fetch_copy() {
  if (const auto page = kept_->missing()) fetch_copy_of(*page);
}

void AnswerKeeper::read_pages() {
  reader_.reset();
  const std::optional<Offset> at = kept_->missing();
  if (!at) return fetching_copy_.cancel();
  const auto restore = [this](const AnswerPage& page) {
    kept_->restore(page);
    read_pages();
    on_restored_();
  };
  const auto on_gone = [restore](const std::string& sentence) {
    spdlog::warn("Old commands without tickets can no longer be told from new ones. {}", sentence);
    restore({});
  };
  reader_ = log_.read({.stream = instrument_.stream_of(source_),
                       .from = *at,
                       .slice = {.whole = true},
                       .on_gone = on_gone},
                      [restore](const log::Delivery& entry) {
                        restore(order_in(entry).value_or(GivenOrder()).page);
                      });
}

void AnswerKeeper::copy() {
  if (kept_ == nullptr || source_ != kTimingSource || copying_.waiting()) return;
  const std::optional<Offset> page = state_->timing->last_page;
  if (!page || page == copied_ || *page >= committed_ || kept_->missing() ||
      kept_->size() > kMaxCopiedAnswers) {
    return;
  }
  copied_ = page;
  copying_ = blobs_.put(copy_name(), {page->value, encode(kept_->all())}, [this](bool saved) {
    if (saved) return copy();
    copied_.reset();
    copying_ = env_.after(kCopyRetryWait, [this] { copy(); });
  });
}

void AnswerKeeper::fetch_copy_of(Offset page) {
  fetching_copy_ = blobs_.get(copy_name(), page.value, [this, page](auto blob) {
    const auto all =
        blob && blob->version == page.value ? decode<AnswerPage>(blob->data) : std::nullopt;
    if (!all) {
      // The nodes that have it may only have been slow.
      fetching_copy_ = env_.after(kCopyRetryWait, [this, page] { fetch_copy_of(page); });
      return;
    }
    reader_.reset();
    (*kept_ = KeptAnswers(page)).restore(*all);
    on_restored_();
  });
}

}  // namespace halvard::ingest
