// What `keep_free_percent` makes of archivers that do not answer.

#include <gmock/gmock.h>

#include "gateway/toy.hpp"
#include "log/log_nodes.hpp"
#include "pipeline/catalogue/importer.hpp"
#include "pipeline/retention/retention.hpp"
#include "storage/archive/usage.hpp"

namespace halvard::retention {
namespace {

/// Half of the room is to stay free. Two archives of 100 bytes have `used` each, and one of 140 is
/// empty.
class SilentArchive : public testing::Test {
 protected:
  SilentArchive() {
    roster.archivers = {"first", "second", "large"};
    for (const Address& name : roster.archivers) {
      world.add_client(name).listen([this, name](std::unique_ptr<Link> link) {
        link->on_message = [this, name, &own = *link](const Message& /*request*/) {
          if (name != "large") own.send(archive::UsageReply{used, 100 - used});
          if (name == "large" && large_answers) own.send(archive::UsageReply{0, 140});
        };
        link->on_close = [](const std::string& /*reason*/) {};
        links.push_back(std::move(link));
      });
    }
  }

  std::vector<std::string> problems_of_a_new_exporter() {
    Retention retention(env, *log, roster, gateway::toy(), {.keep_free = 0.5}, hosts, {});
    world.run_for(20s);
    Report report;
    retention.add_to(report);
    return report.problems;
  }

  uint64_t used = 10;
  bool large_answers = true;
  sim::World world{1};
  sim::LogNodes logs{world, 3};
  log::Roster roster = logs.roster();
  std::vector<std::unique_ptr<Link>> links;
  Env& env = world.add_client("exporter");
  std::unique_ptr<log::Client> log = log::make_client(env, logs.roster());
  catalogue::Editor editor{env, *log, gateway::toy()};
  catalogue::Importer importer{env, editor, gateway::toy()};
  RuleWatch hosts{env, gateway::toy().name, "", [] { return std::map<Address, std::string>(); }};
};

TEST_F(SilentArchive, HasTheSizeThatAnEarlierExporterHeard) {
  EXPECT_THAT(problems_of_a_new_exporter(), testing::IsEmpty());
  large_answers = false;
  used = 84;
  EXPECT_THAT(problems_of_a_new_exporter(), testing::IsEmpty());
  used = 86;
  EXPECT_THAT(problems_of_a_new_exporter(),
              testing::ElementsAre(testing::StartsWith("Less than `keep_free_percent` is free")));
}

TEST_F(SilentArchive, OfUnknownSizeIsReportedOnceTheOthersLackRoom) {
  large_answers = false;
  EXPECT_THAT(problems_of_a_new_exporter(), testing::IsEmpty());
  used = 51;
  EXPECT_THAT(problems_of_a_new_exporter(),
              testing::ElementsAre(testing::HasSubstr("whose size is not known")));
}

}  // namespace
}  // namespace halvard::retention
