#include "adapters/kafka/data_array.hpp"

#include <gmock/gmock.h>

#include <cstring>

#include "ingest/rig.hpp"
#include "kafka/messages_generated.h"
#include "model/instrument/histogram.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::kafka {
namespace {

using testing::ElementsAre;

/// That variable of each message for a sum in which the banks had 8 and 4 uAh.
std::vector<std::vector<double>> charges_of(const HistogramSpec& spec,
                                            const std::string& name = "proton_charge") {
  Instrument instrument = sim::ingest_instrument();
  // The order of the groups is not that of the names.
  instrument.banks.back().name = "added";
  gateway::Summed summed{spec, gateway::DenseBins(shape_of(instrument, spec).size())};
  summed.extent.begin = {0};
  summed.extent.end = {8};
  summed.extent.exposure = {8, 8, 8, {{}, {}, {.saved = 1}}, 0, {{8, 8, 8}, {8, 8, 8}, {4, 4, 4}}};
  summed.extent.exposure.live[1].surplus.steps = {0, static_cast<int64_t>(kBeamUnitsPerUah / 2)};
  gateway::Cells cells{gateway::plan_tiles(instrument, {}, spec)};
  gateway::reduce(summed, cells);
  std::string picture(sizeof(uint32_t), '\0');
  picture += gateway::encode_picture(instrument, summed, cells, false, 1).text();

  std::vector<std::vector<double>> all;
  for (const Bytes& message : to_data_arrays(instrument.name, picture, 0)) {
    for (const auto* variable :
         *flatbuffers::GetRoot<wire::DataArray>(message.span().data())->variables()) {
      if (variable->name()->str() != name) continue;
      std::vector<double>& charges = all.emplace_back(variable->data()->size() / sizeof(double));
      std::memcpy(charges.data(), variable->data()->data(), variable->data()->size());
    }
  }
  return all;
}

TEST(DataArrays, CarryTheChargeThatTheirBanksWereLiveFor) {
  const Axis axis{.high = 16000, .bins = 4};
  EXPECT_THAT(charges_of({}), ElementsAre(ElementsAre(8), ElementsAre(4)));
  EXPECT_THAT(charges_of({.axis = axis, .groups_per_bank = 2}),
              ElementsAre(ElementsAre(8, 8, 4, 4)));
  EXPECT_THAT(charges_of({.axis = axis}), ElementsAre(ElementsAre(testing::IsNan())));
  EXPECT_THAT(charges_of({.axis = axis, .groups_per_bank = 2}, "beam_doubt"),
              ElementsAre(ElementsAre(0.0625)));
}

}  // namespace
}  // namespace halvard::kafka
