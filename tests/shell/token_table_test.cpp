#include "platform/token_table.hpp"

#include <gmock/gmock.h>

namespace halvard::shell {
namespace {

using testing::ElementsAre;
using testing::Key;

TokenTable with(TokenTable table, const std::string& digest) {
  ++table.version;
  table.by_digest[digest] = {digest};
  return table;
}

TokenTable without(TokenTable table, const std::string& digest) {
  ++table.version;
  table.revoke(digest);
  return table;
}

/// Also checks that the order makes no difference.
TokenTable merged(TokenTable first, TokenTable second) {
  second.merge(TokenTable(first));
  first.merge(second);
  EXPECT_EQ(first, second);
  return first;
}

TEST(TokenTable, AnOldOrEmptyTableChangesNothing) {
  const TokenTable old = with(with({}, "a"), "b");
  const TokenTable newest = with(without(old, "a"), "c");
  EXPECT_EQ(merged(old, newest), newest);
  EXPECT_EQ(merged(newest, {}), newest);
}

TEST(TokenTable, RevocationsSurviveWhicheverHistoryIsLonger) {
  const TokenTable old = with(with({}, "a"), "b");
  EXPECT_THAT(merged(without(old, "a"), with(without(old, "b"), "c")).by_digest,
              ElementsAre(Key("c")));
  EXPECT_THAT(merged(with(without(old, "b"), "c"), without(old, "a")).by_digest,
              ElementsAre(Key("c")));
}

TEST(TokenTable, TablesWithoutVersionsGoByTheirRevisions) {
  const auto at = [](int64_t revision, const char* digest) {
    return TokenTable::from({kTokensKey, encode(TokenTable{.by_digest = {{digest, {}}}}), revision})
        .value();
  };
  EXPECT_THAT(merged(at(5, "revoked"), at(9, "valid")).by_digest, ElementsAre(Key("valid")));
}

TEST(TokenTable, RemembersOnlySoManyRevocations) {
  TokenTable table;
  for (size_t token = 0; token <= kMaxTokens; ++token)
    table = without(std::move(table), std::to_string(token));
  EXPECT_EQ(table.revoked.size(), kMaxTokens);
  EXPECT_FALSE(table.revoked.contains("0"));
}

}  // namespace
}  // namespace halvard::shell
