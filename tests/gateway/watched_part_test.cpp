#include "serve/gateway/watched_part.hpp"

#include <gtest/gtest.h>

namespace halvard::gateway {
namespace {

TEST(AWatchedPart, KeepsSharedProblemsWithoutOtherInstrumentsNames) {
  cluster::Survey survey;
  cluster::Finding& archiver = survey.processes.emplace_back();
  archiver.process.role = "archiver";
  archiver.report = {.problems = {"Archiving small/bank1 fails.", "It has not heard of small.",
                                  "Its disk is too small for smaller/bank1."},
                     .metrics = {{"bytes", 3}, {"bytes/small", 1}, {"bytes/smaller", 2}}};
  const auto may_watch = [](std::string_view name) { return name == "smaller"; };
  const Report seen = watched_part(survey, {"small", "smaller"}, may_watch).processes.at(0).report;
  EXPECT_EQ(seen.problems, (std::vector<std::string>{"Archiving another instrument fails.",
                                                     "It has not heard of another instrument.",
                                                     "Its disk is too small for smaller/bank1."}));
  EXPECT_EQ(seen.metrics, (std::map<std::string, double>{{"bytes", 3}, {"bytes/smaller", 2}}));
}

}  // namespace
}  // namespace halvard::gateway
