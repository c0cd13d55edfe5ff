#include <gtest/gtest.h>

#include "cluster/access/facility_file.hpp"

namespace halvard::cluster {
namespace {

// The keys of a sensor that has only a name are one newline, and none at all means that it is gone.
TEST(ToToml, TextIsReadBackAsItWas) {
  for (const std::string text : {"\n", "\nunit = 'K'\n", "a\r\nb", "'''\"\"\"\\", "Å"}) {
    const toml::table read = toml::parse(to_toml(toml::table{{"keys", text}}));
    EXPECT_EQ(read["keys"].value_or(std::string()), text);
  }
}

}  // namespace
}  // namespace halvard::cluster
