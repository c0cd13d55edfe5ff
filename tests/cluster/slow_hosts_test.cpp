#include "cluster/state/slow_hosts.hpp"

#include <gmock/gmock.h>

#include "cluster/state/vitals.hpp"
#include "formats/tree_messages.hpp"

namespace halvard::cluster {
namespace {

TEST(SlowHosts, AreThoseWhoseLateNodesStillAnswer) {
  Survey survey;
  Finding root{.process = {"root", "a", 0, "well"}, .answered = true};
  for (uint32_t index = 0; const std::string host : {"well", "slow", "dead"}) {
    const Process node{"node", "a", index++, host};
    survey.processes.push_back({node, {}, host != "dead", {node.address()}});
    survey.supervisors.push_back({.process = {.role = "up", .host = host}});
    if (host != "well") root.report.parts.push_back({node.address(), tree::kLateChild});
  }
  survey.processes.push_back(root);
  name_slow_hosts(survey);
  EXPECT_THAT(survey.supervisors[0].report.problems, testing::IsEmpty());
  EXPECT_THAT(survey.supervisors[1].report.problems,
              testing::ElementsAre(testing::StartsWith("slow is slow")));
  EXPECT_THAT(survey.supervisors[2].report.problems, testing::IsEmpty());
}

TEST(SlowHosts, DoNotIncludeThatOfADrainedNode) {
  const Process node{"node", "a", 0, "one"};
  Survey survey{.processes = {{node, {}, true, {node.address(), "draining"}},
                              {.report = {.parts = {{node.address(), tree::kLateChild}}}}},
                .supervisors = {{.process = {.host = "one"}}, {.process = {.host = "two"}}}};
  name_slow_hosts(survey);
  EXPECT_THAT(survey.supervisors[0].report.problems, testing::IsEmpty());
}

size_t count_sick(const char* metric, const std::vector<double>& values) {
  Survey survey;
  for (const double value : values)
    survey.supervisors.push_back({.report = {.metrics = {{metric, value}}}});
  name_slow_hosts(survey);
  return std::erase_if(survey.supervisors,
                       [](const Finding& up) { return !up.report.problems.empty(); });
}

TEST(SickHosts, AreFarWorseThanMost) {
  EXPECT_EQ(count_sick(kHostSyncMetric, {0.002, 0.001, 0.05}), 1U);
  EXPECT_EQ(count_sick(kHostSyncMetric, {0.0001, 0.0001, 0.005}), 0U);
  EXPECT_EQ(count_sick(kHostDelayMetric, {0.1, 0.2, 0.3}), 0U);
  EXPECT_EQ(count_sick(kHostLossMetric, {0.005, 0.005, 0.005, 0.02}), 1U);
}

}  // namespace
}  // namespace halvard::cluster
