#include "storage/archive/retired_census.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace halvard::archive {
namespace {

class RetiredCensusTest : public testing::Test {
 protected:
  RetiredHolding& add(const std::string& machine, const log::Ranges& held = {}) {
    return all_.emplace_back(RetiredHolding{.from = fmt::format("archiver-{}", all_.size()),
                                            .machine = machine,
                                            .held = {{"gone/bank", held}},
                                            .counts = true,
                                            .has_room = true});
  }

  /// By archiver.
  std::vector<log::Ranges> due() const {
    std::vector<const RetiredHolding*> holdings;
    for (const RetiredHolding& one : all_) holdings.push_back(&one);
    const RetiredCensus census(holdings, "gone/bank");
    std::vector<log::Ranges> found;
    for (const RetiredHolding& one : all_) found.push_back(census.due_from(one.from));
    return found;
  }

  using Due = std::vector<log::Ranges>;
  const log::Ranges whole{{{0}, {10}}};

 private:
  std::deque<RetiredHolding> all_;
};

TEST_F(RetiredCensusTest, OnlyWhatOneMachineHasIsCopied) {
  add("a", {{{0}, {4}}});
  add("b", whole);
  add("c");
  EXPECT_EQ(due(), (Due{{{{4}, {10}}}, {}, {}}));
}

TEST_F(RetiredCensusTest, TwoArchiversOfAMachineAreOneCopy) {
  add("a", whole);
  add("a", whole);
  add("b");
  EXPECT_EQ(due(), (Due{{}, {}, whole}));
}

TEST_F(RetiredCensusTest, OneThatIsFullOrDoesNotCountIsPassedOver) {
  add("a").has_room = false;
  add("b", whole).counts = false;
  add("c", whole);
  add("d");
  EXPECT_EQ(due(), (Due{{}, {}, {}, whole}));
}

TEST_F(RetiredCensusTest, OfManyOnlyOneCopies) {
  add("a", whole);
  for (int machine = 0; machine < 20; ++machine) add(std::to_string(machine));
  EXPECT_EQ(std::ranges::count(due(), whole), 1);
}

}  // namespace
}  // namespace halvard::archive
