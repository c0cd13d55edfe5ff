// Sends an ingest whatever the input holds, on the links of three established sources. The input is
// a series of messages, each a byte that picks its link and its type, a length byte, and its body.

#include <spdlog/spdlog.h>

#include <array>

#include "base/check.hpp"
#include "formats/source_messages.hpp"
#include "ingest/rig.hpp"
#include "pipeline/ingest/orders/writer_task.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  spdlog::set_level(spdlog::level::off);
  constexpr std::array kTypes{source::Parcel::kType, Command::kType, source::Open::kType,
                              ingest::Forward::kType};
  sim::IngestRig rig(1);
  Env& env = rig.world.add_client("fuzzer");
  std::vector<std::unique_ptr<Link>> links;
  for (const char* name : {"timing", "left", "sensors"}) {
    links.push_back(env.dial(rig.ingests[0]));
    const int64_t now = rig.world.now().time_since_epoch().count();
    links.back()->send(source::Open{.source = name,
                                    .session = 1,
                                    .stamp = now,
                                    .patience_ns = Duration(1s).count(),
                                    .follows_timing = true,
                                    .protocol = source::kProtocol});
  }
  rig.world.run_for(50ms);

  for (std::span rest(data, size); rest.size() >= 2;) {
    const auto body = rest.subspan(2, std::min<size_t>(rest[1], rest.size() - 2));
    links[rest[0] / kTypes.size() % links.size()]->send_packet(
        {kTypes[rest[0] % kTypes.size()], {Bytes::copy_of(body)}});
    rig.world.run_for(3ms);
    rest = rest.subspan(2 + body.size());
  }
  rig.world.run_for(50ms);

  Pulse end;
  for (const Window& window : rig.windows()) {
    HALVARD_CHECK(window.begin == end && window.begin < window.end);
    end = window.end;
  }
  return 0;
}
