#include "cluster/state/slow_hosts.hpp"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace halvard::cluster
