#include "kafka/messages.hpp"

#include "kafka/messages_generated.h"

namespace halvard::kafka {
namespace {

template <class Table>
Bytes finish(flatbuffers::FlatBufferBuilder& builder, flatbuffers::Offset<Table> root,
             const char* identifier) {
  builder.Finish(root, identifier);
  return Bytes::copy_of(std::span(builder.GetBufferPointer(), builder.GetSize()));
}

}  // namespace

Bytes ev44(const std::string& source, const std::vector<Burst>& pulses, int64_t id) {
  std::vector<int64_t> times;
  std::vector<int32_t> firsts;
  std::vector<int32_t> tofs;
  std::vector<int32_t> pixels;
  for (const Burst& pulse : pulses) {
    times.push_back(pulse.time_ns);
    firsts.push_back(static_cast<int32_t>(tofs.size()));
    tofs.insert(tofs.end(), pulse.tofs_ns.begin(), pulse.tofs_ns.end());
    pixels.insert(pixels.end(), pulse.pixels.begin(), pulse.pixels.end());
  }
  flatbuffers::FlatBufferBuilder builder(1024 + (8 * tofs.size()));
  return finish(
      builder,
      wire::CreateEventsDirect(builder, source.c_str(), id, &times, &firsts, &tofs, &pixels),
      "ev44");
}

Bytes f144(const std::string& source, int64_t time_ns, double value) {
  flatbuffers::FlatBufferBuilder builder;
  const auto number = wire::CreateFloat64(builder, value).Union();
  return finish(
      builder,
      wire::CreateLogValueDirect(builder, source.c_str(), time_ns, wire::Number::Float64, number),
      "f144");
}

Bytes al00(const std::string& source, int64_t time_ns, int severity) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(builder,
                wire::CreateAlarmDirect(builder, source.c_str(), time_ns,
                                        static_cast<wire::Severity>(severity)),
                "al00");
}

Bytes ep01(const std::string& source, int64_t time_ns, bool connected) {
  flatbuffers::FlatBufferBuilder builder;
  const auto state = connected ? wire::LinkState::Connected : wire::LinkState::Disconnected;
  return finish(builder, wire::CreateConnectionDirect(builder, time_ns, state, source.c_str()),
                "ep01");
}

Bytes un00(const std::string& source, int64_t time_ns, const std::string& unit) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(builder, wire::CreateUnitsDirect(builder, source.c_str(), time_ns, unit.c_str()),
                "un00");
}

Bytes vc00(int64_t time_ns, uint32_t mask) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(builder, wire::CreateVetoMask(builder, time_ns, mask), "vc00");
}

Bytes pu00(int64_t time_ns, std::optional<float> charge_uah, uint32_t veto_bits,
           const std::string& source, int64_t id) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(
      builder,
      wire::CreatePulseHeaderDirect(builder, source.c_str(), id, time_ns, veto_bits, 0, charge_uah),
      "pu00");
}

Bytes pl72(const std::string& name, uint64_t start_ms, uint64_t stop_ms) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(
      builder,
      wire::CreateRunStartDirect(builder, start_ms, stop_ms, name.c_str(), "", "{}", name.c_str()),
      "pl72");
}

Bytes pooled_pl72(const std::string& instrument, const std::string& job, uint64_t start_ms) {
  constexpr uint64_t kTenYearsMs = 315'576'000'000;
  flatbuffers::FlatBufferBuilder builder;
  return finish(
      builder,
      wire::CreateRunStartDirect(builder, start_ms, start_ms + kTenYearsMs, "", instrument.c_str(),
                                 "{}", job.c_str(), "", "", (job + ".nxs").c_str()),
      "pl72");
}

Bytes run_stop(const std::string& name, uint64_t stop_ms) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(builder, wire::CreateRunStopDirect(builder, stop_ms, name.c_str(), name.c_str()),
                "6s4t");
}

Bytes isis_start(const std::string& job, uint64_t start_ms, int64_t gps_ns, uint32_t periods) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(builder,
                wire::CreateRunStartDirect(builder, start_ms, 0, "run", "test", "{}", job.c_str(),
                                           "", "", "", periods, 0, "", "", gps_ns),
                "pl72");
}

Bytes isis_stop(const std::string& job, uint64_t stop_ms, int64_t gps_ns, bool aborts) {
  flatbuffers::FlatBufferBuilder builder;
  return finish(
      builder, wire::CreateRunStopDirect(builder, stop_ms, "", job.c_str(), "", "", aborts, gps_ns),
      "6s4t");
}

Bytes as_schema(const char* schema, const Bytes& message) {
  return Bytes::copy_of(std::string(message.text()).replace(4, 4, schema));
}

}  // namespace halvard::kafka
