#include <gtest/gtest.h>

#include <random>

#include "formats/source_record.hpp"
#include "pipeline/deletion/rules.hpp"
#include "storage/archive/deletion_summary.hpp"

namespace halvard::retention {
namespace {

using archive::Deletion;
using archive::Deletions;
using archive::kOrdersKept;

PulseRange pulses_of(RunId run, uint64_t gap = 0) {
  return {Pulse{100 * uint64_t{run}}, Pulse{100 * uint64_t{run} + 100 - gap}};
}

std::vector<Deletion> orders_for(RunId run, uint64_t gap = 0) {
  const PulseRange pulses = pulses_of(run, gap);
  const RunPlan plan{.id = run, .begin = pulses.begin, .end = pulses.end};
  return deletion::orders_for_run(plan, {{"", pulses}}, {});
}

log::Entry events_of(Pulse pulse, uint64_t late = 0) {
  Record record{.pulse = pulse};
  record.gaps.late = late;
  return {.head = encode(record), .body = Bytes::copy_of("events")};
}

TEST(Deletions, OfNeighbouringRunsTakeBoundedRoom) {
  Deletions list;
  for (RunId run = 1; run <= 10'000; ++run) {
    for (const auto& order : orders_for(run)) list.add(order);
    list.pending.clear();
  }
  EXPECT_LT(encode(list).size(), 100'000U);
}

TEST(Deletions, ThatAreFoldedCoverJustTheirOwnPulsesAndRuns) {
  constexpr RunId kRuns = 1500;
  Deletions list;
  for (RunId run = 1; run <= kRuns; ++run) {
    for (const auto& order : run % 3 == 0 ? std::vector<Deletion>() : orders_for(run, run % 2))
      list.add(order);
  }
  list.pending.clear();
  EXPECT_EQ(list.all.size(), kOrdersKept + 1);
  for (RunId run = 1; run <= kRuns; ++run) {
    const bool deleted = run % 3 != 0;
    const PulseRange pulses = pulses_of(run, run % 2);
    EXPECT_EQ(list.covers("i/bank", events_of(pulses.begin)), deleted) << run;
    EXPECT_EQ(list.covers("i/bank", events_of(pulses_of(run).end - 1)), deleted && run % 2 == 0);
    const auto is_of = [&](RunId id) {
      return std::ranges::any_of(list.all,
                                 [&](const Deletion& one) { return one.is_of(id, pulses); });
    };
    EXPECT_EQ(is_of(run), deleted);
    EXPECT_FALSE(is_of(kRuns + run));
  }
  EXPECT_FALSE(list.covers("i/bank", events_of(pulses_of(1).begin, 1))) << "late events stay";
}

TEST(Deletions, OfAnOldRunIsKeptAsItIsWhileItIsAmongTheLastGiven) {
  Deletions list;
  for (RunId run = 2; run <= kOrdersKept; ++run) {
    for (const auto& order : orders_for(run)) list.add(order);
  }
  Deletion order = orders_for(1).front();
  order.given_at = pulses_of(kOrdersKept).end;
  EXPECT_TRUE(list.add(order));
  EXPECT_FALSE(list.add(order));
  list.pending.clear();
  EXPECT_TRUE(list.covers("i/bank", events_of(order.begin, 1)));
}

// A restore forgets the orders and summaries whose landmarks it has undone.
TEST(Deletions, ThatAreFoldedOutlastARestoreJustAsTheOrdersWould) {
  constexpr RunId kRuns = 1000;
  // The timing stream has an entry for each pulse, and a new writer within every seventh run.
  const auto writer_of = [](Offset entry) { return Offset{(entry.value + 650) / 700 * 700 + 1}; };
  std::vector<Deletion> orders;
  Deletions list;
  for (RunId run = 1; run <= kRuns; ++run) {
    for (Deletion& order : orders_for(run)) {
      order.landmark = {{Offset{order.end.value}}};
      order.writer_from = writer_of(order.landmark->offset);
      list.add(orders.emplace_back(order));
    }
  }
  for (const Offset backup : {Offset{750}, Offset{70'050}}) {
    const auto is_undone = [&](const Deletion& one) { return one.landmark->offset >= backup; };
    Deletions kept{.all = list.all};
    std::erase_if(kept.all, is_undone);
    for (const Deletion& order : orders)
      EXPECT_EQ(kept.covers("i/bank", events_of(order.end - 1)), !is_undone(order)) << order.run;
  }
}

// Archivers of the release before compare their digests with this one's.
TEST(Deletions, WithoutTheFieldsOfLevel4AreStoredAsBefore) {
  const auto fields_of = [](const auto& value) { return encode(value).span().front() & 0xFU; };
  EXPECT_EQ(fields_of(Deletion()), 12U);
  EXPECT_EQ(fields_of(archive::LateBound()), 2U);
  const Deletion order{.late = {{.unfiled = {{"i/bank", 5}}}}, .writer_from = {7}};
  EXPECT_EQ(decode<Deletion>(encode(order)).value().late, order.late);
  EXPECT_EQ(decode<Deletion>(encode(order)).value().writer_from, order.writer_from);
}

// Each hears of some orders in any order, and then they only exchange their lists.
TEST(Deletions, AreAgreedOnHoweverTheyWereLearnt) {
  std::mt19937_64 random(1);
  std::vector<Deletion> orders;
  for (RunId run = 1; run <= 700; ++run) {
    for (Deletion& order : orders_for(run, random() % 2)) {
      order.begin = order.begin + 20'000 * run;
      order.end = order.end + 20'000 * run;
      order.given_at = Pulse{random() % 50};
      order.by = random() % 2 == 0 ? "ada" : "retention";
      order.writer_from = Offset{run / 50};
      orders.push_back(order);
    }
    orders.push_back({.entries = {Offset{run}, Offset{run + 1}}, .only = "i/frames"});
  }
  std::array<Deletions, 3> lists;
  Deletions whole;
  std::ranges::shuffle(orders, random);
  for (const Deletion& order : orders) {
    whole.add(order);
    for (int copy = 0; copy < 2; ++copy) lists.at(random() % 3).add(order);
  }
  for (size_t turn = 0; turn < 4; ++turn) {
    for (const Deletion& one : lists.at(turn % 3).all) lists.at((turn + 1) % 3).add(one);
  }
  for (Deletions& list : lists) {
    EXPECT_EQ(list.digest(), whole.digest());
    for (const Deletion& order : orders) {
      EXPECT_FALSE(list.add(order)) << "or an operator who asks again would never be done";
      const auto has_it = [&](const Deletion& one) {
        return order.takes_bins() ? log::contains({one.entries}, order.entries.begin)
                                  : one.covers(order.begin);
      };
      EXPECT_TRUE(std::ranges::any_of(list.pending, has_it));
    }
  }
}

}  // namespace
}  // namespace halvard::retention
