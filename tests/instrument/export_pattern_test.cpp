#include "model/instrument/export_pattern.hpp"

#include <gmock/gmock.h>

namespace halvard {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(ExportPattern, IsRefusedWithItsCause) {
  EXPECT_EQ(check_export_pattern("/data/{proposal}/{instrument}_{run:06}.nxs"), std::nullopt);
  EXPECT_THAT(check_export_pattern("data/{run}.nxs"), Optional(HasSubstr("begin with '/'")));
  EXPECT_THAT(check_export_pattern("/data/{run}/"), Optional(HasSubstr("a file's name")));
  EXPECT_THAT(check_export_pattern("/data/{sample}.nxs"), Optional(HasSubstr("must have {run}")));
  EXPECT_THAT(check_export_pattern("/data/{run.nxs"), Optional(HasSubstr("no partner")));
  EXPECT_THAT(check_export_pattern("/{a b}/{run}"), Optional(HasSubstr("not a valid name")));
}

TEST(ExportPattern, KeepsUsersTextWithinOneName) {
  const auto path_of = [](const std::string& sample) {
    return fill_export_pattern("/d/{sample}/{run:03}", {{"sample", sample}, {"run", "17"}});
  };
  EXPECT_EQ(path_of("α-Fe 300 K"), "/d/α-Fe 300 K/017");
  EXPECT_EQ(path_of("a\xC2\x80z\xC2\x9F°"), "/d/a_z_°/017");
  EXPECT_EQ(path_of(""), "/d/unknown/017");
  EXPECT_EQ(path_of("."), "/d/_/017");
  EXPECT_EQ(path_of("../../x"), "/d/_._.._x/017");
  EXPECT_EQ(path_of("-a\n{run}\\"), "/d/_a_{run}_/017");
  EXPECT_EQ(path_of(std::string(199, 'a') + "α"), "/d/" + std::string(199, 'a') + "/017");
}

}  // namespace
}  // namespace halvard
