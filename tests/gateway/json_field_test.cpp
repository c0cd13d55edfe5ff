#include "sdk/client/json_field.hpp"

#include <gtest/gtest.h>

namespace halvard::client {
namespace {

TEST(JsonField, IsFoundWhateverTheOrderAndSpacing) {
  const char* text = R"({ "run": {"seq": 1}, "list": [{"seq": 2}], "seq": 3, "type": "frame" })";
  EXPECT_EQ(json_field(text, "seq"), 3);
  EXPECT_EQ(json_field(text, "type"), "frame");
}

TEST(JsonField, WhatFollowsIsNotRead) {
  EXPECT_EQ(json_field("{\"behind\":false,\xff", "behind"), false);
}

TEST(JsonField, IsNullIfAbsentOrOfAnotherKind) {
  for (const char* text : {"", "3", "{}", R"({"seq":-1})", R"({"seq":[3]})", R"({"seq":)"}) {
    EXPECT_TRUE(json_field(text, "seq").is_null()) << text;
  }
}

}  // namespace
}  // namespace halvard::client
