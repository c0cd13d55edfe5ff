#include "serve/gateway/order_search.hpp"

#include <gtest/gtest.h>

#include "pipeline/ingest/orders/given_order.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::gateway {
namespace {

/// A timing stream with one order, at entry 5, and with holes. It serves one reader at a time.
class HoledLog final : public log::Client {
 public:
  HoledLog(log::Ranges lost, bool heads_tell) : lost_(std::move(lost)), heads_tell_(heads_tell) {}

  std::optional<Offset> search(Offset before) {
    std::optional<std::optional<Offset>> found;
    const OrderSearch search(*this, "timing", before, [&](auto entry) { found = entry; });
    for (; !found; ++steps) {
      const Offset at = std::exchange(next_, next_ + 1);
      if (log::contains(lost_, at)) {
        std::exchange(on_gap_, {})({log::run_end(lost_, at)});
        continue;
      }
      Record record;
      if (heads_tell_) record.orders_end = Offset{at.value < 5 ? 0U : 6U};
      const Bytes body = at.value == 5 ? encode(GivenOrder{at}) : Bytes();
      std::function{on_entry_}({at, encode(record), {body}});
    }
    return *found;
  }

  std::unique_ptr<log::Reader> read(log::ReadOptions options,
                                    std::function<void(log::Delivery)> on_entry) override {
    next_ = std::get<Offset>(options.from);
    on_gap_ = std::move(options.on_gap);
    on_entry_ = std::move(on_entry);
    return nullptr;
  }
  std::unique_ptr<log::Writer> write(const std::string& /*stream*/,
                                     log::WriterEvents /*events*/) override {
    return nullptr;
  }
  std::shared_ptr<void> survey(const std::string& /*stream*/,
                               std::function<void(Offset)> /*on_bound*/) override {
    return nullptr;
  }

  int steps = 0;

 private:
  log::Ranges lost_;
  bool heads_tell_;
  Offset next_;
  std::function<void(const log::Gap&)> on_gap_;
  std::function<void(log::Delivery)> on_entry_;
};

TEST(AnOrderSearch, CrossesALongLossAndReadsLittle) {
  HoledLog log({{Offset{9'000'000}, Offset{50'000'000}}}, /*heads_tell=*/true);
  EXPECT_EQ(log.search(Offset{49'000'000}), Offset{5});
  EXPECT_LT(log.steps, 1500);
}

TEST(AnOrderSearch, ReadsBackThroughHeadsThatDoNotTell) {
  HoledLog log({{Offset{100}, Offset{200}}, {Offset{9000}, Offset{20'000}}}, /*heads_tell=*/false);
  EXPECT_EQ(log.search(Offset{19'000}), Offset{5});
}

TEST(AnOrderSearch, FindsNoneBeforeTheFirst) {
  for (const bool heads_tell : {true, false}) {
    EXPECT_EQ(HoledLog({{Offset{3}, Offset{5000}}}, heads_tell).search(Offset{4000}), std::nullopt);
    EXPECT_EQ(HoledLog({{Offset{0}, Offset{5000}}}, heads_tell).search(Offset{4000}), std::nullopt);
  }
}

}  // namespace
}  // namespace halvard::gateway
