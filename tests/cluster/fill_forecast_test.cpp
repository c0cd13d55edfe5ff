#include "cluster/state/fill_forecast.hpp"

#include <gmock/gmock.h>

#include "sim/world.hpp"

namespace halvard::cluster {
namespace {

TEST(FillForecast, WarnsDaysAheadAndForgetsADayAfterTheGrowthEnds) {
  sim::World world(1);
  constexpr double kBytesPerHour = 1e12;
  const Instant start = world.now();
  const auto archiver = [&] {
    const double used = kBytesPerHour * std::min(to_seconds(world.now() - start) / 3600, 4.0);
    return Report{
        .metrics = {{"archive_used_bytes", used}, {"archive_free_share_bytes", 1e14 - used}}};
  };
  std::unique_ptr<Link> link;
  world.add_client("archiver-0").listen([&](std::unique_ptr<Link> accepted) {
    link = std::move(accepted);
    link->on_message = [&](const Message& /*request*/) { link->send(archiver()); };
  });
  ArchiveGrowth growth(world.add_client("up"));
  growth.watch({"archiver-0"});
  const auto problems_after = [&](Duration time) {
    world.run_for(time);
    Survey survey{{{.report = archiver()}}, {{.answered = true}}};
    growth.add_to(survey.supervisors[0].report);
    warn_of_filling(survey);
    return survey.supervisors[0].report.problems;
  };
  EXPECT_THAT(problems_after(std::chrono::minutes(30)), testing::IsEmpty());
  EXPECT_THAT(problems_after(std::chrono::hours(3)),
              testing::ElementsAre(testing::HasSubstr("in about 4 days")));
  EXPECT_THAT(problems_after(std::chrono::hours(25)), testing::IsEmpty());
}

}  // namespace
}  // namespace halvard::cluster
