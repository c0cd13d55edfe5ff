#include "adapters/kafka/decode.hpp"

#include <fmt/core.h>

#include <cmath>
#include <cstring>
#include <limits>

#include "compute/events/buffer.hpp"
#include "kafka/messages_generated.h"

namespace halvard::kafka {
namespace {

constexpr size_t kIdentifierAt = 4;
constexpr size_t kIdentifierSize = 4;
/// It bounds the cursor and the reports.
constexpr size_t kMaxTextBytes = 256;

std::string text_of(const flatbuffers::String* text) {
  return text == nullptr ? "" : shortened(text->str());
}

template <class T>
std::span<const T> span_of(const flatbuffers::Vector<int32_t>* vector) {
  if (vector == nullptr) return {};
  return {reinterpret_cast<const T*>(vector->data()), vector->size()};
}

/// A time too large to hold becomes the largest, which no check of times accepts.
int64_t from_milliseconds(uint64_t time_ms) {
  constexpr int64_t kNanoseconds = 1'000'000;
  constexpr int64_t kMost = std::numeric_limits<int64_t>::max();
  return time_ms > kMost / kNanoseconds ? kMost : static_cast<int64_t>(time_ms) * kNanoseconds;
}

Decoded convert(const wire::Events& events) {
  const auto tofs = span_of<int32_t>(events.times_of_flight());
  const auto pixels = span_of<uint32_t>(events.pixel_ids());
  const auto firsts = span_of<int32_t>(events.first_events());
  if (!pixels.empty() && pixels.size() != tofs.size()) {
    return Malformed{fmt::format("it has {} pixel ids but {} times", pixels.size(), tofs.size())};
  }
  if (firsts.size() != events.pulse_times()->size()) {
    return Malformed{fmt::format("it has {} pulse times but {} indices",
                                 events.pulse_times()->size(), firsts.size())};
  }
  if (!tofs.empty() && (firsts.empty() || firsts.front() != 0)) {
    return Malformed{fmt::format("not all of its {} events belong to a pulse", tofs.size())};
  }
  EventMessage message{.source = text_of(events.source_name())};
  for (size_t pulse = 0; pulse < firsts.size(); ++pulse) {
    const int64_t first = firsts[pulse];
    const int64_t end = pulse + 1 < firsts.size() ? firsts[pulse + 1] : std::ssize(tofs);
    if (first < 0 || first > end || end > std::ssize(tofs)) {
      return Malformed{fmt::format("its indices do not rise within its {} events", tofs.size())};
    }
    // The verifier does not check that a vector's 8-byte elements are aligned.
    const uint8_t* time = events.pulse_times()->Data() + (pulse * sizeof(int64_t));
    message.parts.push_back({load_bytes<int64_t>(time),
                             pixels.empty() ? pixels : pixels.subspan(first, end - first),
                             tofs.subspan(first, end - first)});
  }
  return message;
}

template <class... Tables>
std::optional<double> number_of(const wire::LogValue& log) {
  std::optional<double> number;
  const auto read = [&](const auto* table) {
    if (table != nullptr) number = static_cast<double>(table->value());
  };
  (read(log.value_as<Tables>()), ...);
  return number;
}

Decoded convert(const wire::LogValue& log) {
  using namespace wire;
  return ReadingMessage{
      text_of(log.source_name()), log.time_ns(),
      number_of<Int8, UInt8, Int16, UInt16, Int32, UInt32, Int64, UInt64, Float32, Float64>(log)};
}

Decoded convert(const wire::Alarm& alarm) {
  return ValidityMessage{text_of(alarm.source_name()), alarm.time_ns(), ValidityMessage::kAlarm,
                         alarm.severity() < wire::Severity::Invalid};
}

Decoded convert(const wire::Connection& link) {
  if (link.state() == wire::LinkState::Unknown) return OtherMessage{};
  return ValidityMessage{text_of(link.source_name()), link.time_ns(), ValidityMessage::kConnection,
                         link.state() == wire::LinkState::Connected};
}

Decoded convert(const wire::DataArray& array) {
  return BinnedMessage{text_of(array.source_name()), array.time_ns()};
}

Decoded convert(const wire::PulseHeader& header) {
  const double charge = header.charge_uah().value_or(0);
  if (!std::isfinite(charge) || charge < 0) {
    return Malformed{fmt::format("its proton charge is {}", charge)};
  }
  return PulseMessage{header.time_ns(), header.veto_bits().value_or(0), charge};
}

Decoded convert(const wire::RunStart& start) {
  return RunMessage{true,
                    from_milliseconds(start.start_ms()),
                    from_milliseconds(start.stop_ms()),
                    text_of(start.run_name()),
                    text_of(start.job_id()),
                    text_of(start.instrument_name()),
                    text_of(start.filename())};
}

Decoded convert(const wire::RunStop& stop) {
  return RunMessage{false, 0, from_milliseconds(stop.stop_ms()), text_of(stop.run_name()),
                    text_of(stop.job_id())};
}

template <class Table>
Decoded read(std::span<const uint8_t> value, std::vector<uint64_t>& aligned) {
  aligned.resize(std::max(aligned.size(), (value.size() / sizeof(uint64_t)) + 1));
  auto* bytes = reinterpret_cast<uint8_t*>(aligned.data());
  std::memcpy(bytes, value.data(), value.size());
  flatbuffers::Verifier verifier(bytes, value.size());
  if (!verifier.VerifyBuffer<Table>(nullptr)) return Malformed{"it does not fit its schema"};
  return convert(*flatbuffers::GetRoot<Table>(bytes));
}

}  // namespace

std::string shortened(const std::string& text) {
  size_t length = std::min(text.size(), kMaxTextBytes);
  while (length > 0 && (static_cast<uint8_t>(text[length]) & 0xc0U) == 0x80U) --length;
  return text.substr(0, length);
}

Decoded Decoder::decode(std::span<const uint8_t> value) {
  if (value.size() < kIdentifierAt + kIdentifierSize) return OtherMessage{};
  const std::string_view identifier(reinterpret_cast<const char*>(&value[kIdentifierAt]),
                                    kIdentifierSize);
  if (identifier == "ev44") return read<wire::Events>(value, aligned_);
  if (identifier == "f144") return read<wire::LogValue>(value, aligned_);
  if (identifier == "al00") return read<wire::Alarm>(value, aligned_);
  if (identifier == "ep01") return read<wire::Connection>(value, aligned_);
  if (identifier == "da00") return read<wire::DataArray>(value, aligned_);
  if (identifier == "pu00") return read<wire::PulseHeader>(value, aligned_);
  if (identifier == "pl72") return read<wire::RunStart>(value, aligned_);
  if (identifier == "6s4t") return read<wire::RunStop>(value, aligned_);
  if (identifier == "ev42") return Malformed{"its events are in the older schema ev42"};
  return OtherMessage{};
}

}  // namespace halvard::kafka
