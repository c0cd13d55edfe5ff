#include "model/instrument/revision.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/load.hpp"

namespace halvard {
namespace {

using testing::HasSubstr;
using testing::Optional;

Instrument two_pixels() {
  return parse_instrument(R"([[instrument]]
    name = "a"
    pulse_hz = 10
    moderator_distance = 10
    bank = [{ name = "b", width = 2, height = 1, first_id = 1, distance = 1, difc = [100, 100] }])");
}

Part calibration(double difc) {
  return {"difc_file = 'table'", make_table(std::vector{difc, difc})};
}

double difc_under(const Revision& revision) {
  const Instrument instrument = revised(two_pixels(), revision.parts);
  return BankGeometry(instrument, 0).at(0).difc;
}

TEST(Revision, AFileChangesOnlyWhatWasEditedSinceItWasLastApplied) {
  Revision revision;
  const Parts filed{{"calibration/b", calibration(200)}};
  revise(revision, filed, /*from_file=*/true);
  EXPECT_EQ(difc_under(revision), 200);
  revise(revision, {{"calibration/b", calibration(300)}}, /*from_file=*/false);

  // Another host applies the same file, and then one with an edit elsewhere.
  revise(revision, filed, /*from_file=*/true);
  EXPECT_EQ(revision.version, 2);
  Parts edited = filed;
  edited["instrument"] = {"moderator_distance = 11"};
  revise(revision, edited, /*from_file=*/true);
  EXPECT_EQ(difc_under(revision), 300);

  revise(revision, {}, /*from_file=*/true);
  EXPECT_EQ(difc_under(revision), 100);
  EXPECT_EQ(revision.version, 4);
}

TEST(Revision, AMoveEndsTheCalibrationUnlessItStatesOne) {
  const Part place{"distance = 2\ntwo_theta = [180, 180]"};
  Revision revision;
  revise(revision, {{"place/b", place}, {"calibration/b", calibration(200)}}, /*from_file=*/false);
  EXPECT_EQ(difc_under(revision), 200);
  revise(revision, {{"place/b", place}}, /*from_file=*/false);
  EXPECT_NEAR(difc_under(revision), kDifcFactor * 12, 1e-6);
}

TEST(Revision, APeerIsSentEachTableOnceWhileItIsInUse) {
  SentTables sent;
  Settings at_peer;
  const auto send = [&](double difc) {
    const Settings settings{.revision = {.parts = {{"calibration/b", calibration(difc)}}}};
    const bool news = sent.has_news(settings.revision.parts);
    const Settings message = sent.to_send(settings);
    EXPECT_NE(lacks_values(message.revision.parts), news);
    at_peer = keep_values(at_peer, message);
    EXPECT_EQ(difc_under(at_peer.revision), difc);
    return news;
  };
  EXPECT_THAT((std::vector{send(200), send(200), send(200), send(300), send(200)}),
              testing::ElementsAre(true, false, false, true, true));
}

TEST(Revision, APartNeverMakesAProcessReadAFile) {
  Part part = calibration(200);
  part.table->values = {};
  EXPECT_THAT(
      [&] {
        difc_under({.parts = {{"calibration/b", part}}});
      },
      testing::ThrowsMessage<Error>(HasSubstr("has not been fetched")));
  part.table.reset();
  EXPECT_THAT(check_parts(two_pixels(), {{"calibration/b", part}}),
              Optional(HasSubstr("cannot name a file")));
  part = calibration(200);
  ++part.table->hash;
  EXPECT_THAT(check_parts(two_pixels(), {{"calibration/b", part}}), Optional(HasSubstr("damaged")));
}

}  // namespace
}  // namespace halvard
