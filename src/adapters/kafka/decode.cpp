#include "adapters/kafka/decode.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "compute/events/buffer.hpp"
#include "kafka/messages_generated.h"

namespace halvard::kafka {
namespace {

constexpr size_t kIdentifierAt = 4;
constexpr size_t kIdentifierSize = 4;
/// It bounds the cursor and the reports.
constexpr size_t kMaxTextBytes = 256;
/// A run's later times become this one, in 2116. It is no date, and two such can still be added.
constexpr int64_t kLatestTimeNs = std::numeric_limits<int64_t>::max() / 2;
constexpr std::array<std::string_view, 6> kServiceSchemas{"x5f2", "answ", "wrdn",
                                                          "fc00", "rf5k", "df12"};
constexpr std::array<std::string_view, 8> kSensorSchemas{"f142", "se00", "senv", "vs00",
                                                         "tdct", "ep00", "ns10", "ns11"};

std::string text_of(const flatbuffers::String* text) {
  return text == nullptr ? "" : shortened(text->str());
}

template <class T>
std::span<const T> span_of(const flatbuffers::Vector<int32_t>* vector) {
  if (vector == nullptr) return {};
  return {reinterpret_cast<const T*>(vector->data()), vector->size()};
}

int64_t from_milliseconds(uint64_t time_ms) {
  constexpr int64_t kNanoseconds = 1'000'000;
  return static_cast<int64_t>(std::min<uint64_t>(time_ms, kLatestTimeNs / kNanoseconds)) *
         kNanoseconds;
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
  EventMessage message{.source = text_of(events.source_name()), .id = events.message_id()};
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
  return ValidityMessage{
      text_of(alarm.source_name()), alarm.time_ns(), ValidityMessage::kAlarm,
      alarm.severity() >= wire::Severity::Ok && alarm.severity() < wire::Severity::Invalid};
}

Decoded convert(const wire::Connection& link) {
  return ValidityMessage{text_of(link.source_name()), link.time_ns(), ValidityMessage::kConnection,
                         link.state() == wire::LinkState::Connected};
}

Decoded convert(const wire::DataArray& array) {
  return BinnedMessage{text_of(array.source_name()), array.time_ns()};
}

Decoded convert(const wire::Units& units) {
  return ValidityMessage{text_of(units.source_name()), units.time_ns(), ValidityMessage::kUnit,
                         true, text_of(units.unit())};
}

Decoded convert(const wire::PulseHeader& header) {
  const std::optional<double> charge = header.charge_uah();
  if (charge && (!std::isfinite(*charge) || *charge < 0)) {
    return Malformed{fmt::format("its proton charge is {}", *charge)};
  }
  return PulseMessage{header.time_ns(),
                      header.veto_bits().value_or(0),
                      charge,
                      header.period().value_or(0),
                      text_of(header.source_name()),
                      header.message_id()};
}

Decoded convert(const wire::VetoMask& vetoes) {
  return VetoMaskMessage{vetoes.time_ns(), vetoes.mask()};
}

/// Replaces a computer's time with the one by the pulses' clock, unless that is 0.
void prefer_pulse_clock(uint64_t gps_ns, int64_t& time_ns, RunMessage& message) {
  if (gps_ns == 0) return;
  const int64_t own_ns = std::exchange(time_ns, std::min<uint64_t>(gps_ns, kLatestTimeNs));
  if (!message.clock_lead_ns) message.clock_lead_ns = own_ns == 0 ? 0 : time_ns - own_ns;
}

Decoded convert(const wire::RunStart& start) {
  RunMessage message{.starts = true,
                     .start_ns = from_milliseconds(start.start_ms()),
                     .stop_ns = from_milliseconds(start.stop_ms()),
                     .name = text_of(start.run_name()),
                     .job = text_of(start.job_id()),
                     .instrument = text_of(start.instrument_name()),
                     .file = text_of(start.filename()),
                     .periods = start.periods()};
  prefer_pulse_clock(start.gps_start_ns(), message.start_ns, message);
  if (message.stop_ns != 0) message.stop_ns += message.clock_lead_ns.value_or(0);
  prefer_pulse_clock(start.gps_stop_ns(), message.stop_ns, message);
  return message;
}

Decoded convert(const wire::RunStop& stop) {
  RunMessage message{.stop_ns = from_milliseconds(stop.stop_ms()),
                     .name = text_of(stop.run_name()),
                     .job = text_of(stop.job_id()),
                     .aborts = stop.aborts()};
  prefer_pulse_clock(stop.gps_stop_ns(), message.stop_ns, message);
  return message;
}

std::string_view schema_of(std::span<const uint8_t> value) {
  if (value.size() < kIdentifierAt + kIdentifierSize) return "";
  const auto letters = value.subspan(kIdentifierAt, kIdentifierSize);
  if (!std::ranges::all_of(letters, [](uint8_t one) { return std::isalnum(one) != 0; })) return "";
  return {reinterpret_cast<const char*>(letters.data()), letters.size()};
}

/// Null if the message is no such table.
template <class Table>
const Table* verified(std::span<const uint8_t> value, std::vector<uint64_t>& aligned) {
  aligned.resize(std::max(aligned.size(), (value.size() / sizeof(uint64_t)) + 1));
  auto* bytes = reinterpret_cast<uint8_t*>(aligned.data());
  std::memcpy(bytes, value.data(), value.size());
  flatbuffers::Verifier verifier(bytes, value.size());
  return verifier.VerifyBuffer<Table>(nullptr) ? flatbuffers::GetRoot<Table>(bytes) : nullptr;
}

template <class Table>
std::string source_name_of(std::span<const uint8_t> value, std::vector<uint64_t>& aligned) {
  const auto* table = verified<Table>(value, aligned);
  return table == nullptr ? "" : text_of(table->source_name());
}

bool has_field_after(const flatbuffers::Table& table, size_t last) {
  constexpr size_t kStep = sizeof(flatbuffers::voffset_t);
  const size_t end = flatbuffers::ReadScalar<flatbuffers::voffset_t>(table.GetVTable());
  for (size_t field = last + kStep; field < end; field += kStep) {
    if (table.CheckField(static_cast<flatbuffers::voffset_t>(field))) return true;
  }
  return false;
}

/// A flatbuffer's first number is a multiple of four, so it begins with no bracket. It may begin
/// with a space, but that number then has a zero byte.
bool begins_as_json(std::span<const uint8_t> value) {
  const std::string_view text(reinterpret_cast<const char*>(value.data()), value.size());
  const size_t first = text.find_first_not_of(" \t\r\n", text.starts_with("\xef\xbb\xbf") ? 3 : 0);
  if (first == std::string_view::npos || (text[first] != '{' && text[first] != '[')) return false;
  return first == 0 || text.substr(0, kIdentifierAt).find('\0') == std::string_view::npos;
}

}  // namespace

bool may_have_events(std::span<const uint8_t> value) {
  if (value.empty() || begins_as_json(value)) return false;
  const std::string_view schema = schema_of(value);
  return schema.empty() || schema.starts_with("ev") || schema == "an44";
}

std::string shortened(const std::string& text) {
  size_t length = std::min(text.size(), kMaxTextBytes);
  while (length > 0 && (static_cast<uint8_t>(text[length]) & 0xc0U) == 0x80U) --length;
  return text.substr(0, length);
}

template <class Table>
Decoded Decoder::read(std::span<const uint8_t> value, uint16_t last_field) {
  const auto* table = verified<Table>(value, aligned_);
  if (table == nullptr) return Malformed{"it does not fit its schema"};
  if (has_field_after(*flatbuffers::GetRoot<flatbuffers::Table>(aligned_.data()), last_field)) {
    outgrown_schema_ = schema_of(value);
  }
  return convert(*table);
}

Decoded Decoder::decode(std::span<const uint8_t> value) {
  outgrown_schema_.clear();
  const std::string_view schema = schema_of(value);
  if (schema == "ev44") return read<wire::Events>(value, wire::Events::VT_PIXEL_IDS);
  if (schema == "f144") return read<wire::LogValue>(value, wire::LogValue::VT_VALUE);
  if (schema == "al00") return read<wire::Alarm>(value, wire::Alarm::VT_TEXT);
  if (schema == "ep01") return read<wire::Connection>(value, wire::Connection::VT_SERVICE_ID);
  if (schema == "un00") return read<wire::Units>(value, wire::Units::VT_UNIT);
  if (schema == "da00") return read<wire::DataArray>(value, wire::DataArray::VT_VARIABLES);
  if (schema == "pu00") return read<wire::PulseHeader>(value, wire::PulseHeader::VT_CHARGE_UAH);
  if (schema == "vc00") return read<wire::VetoMask>(value, wire::VetoMask::VT_NAMES);
  if (schema == "pl72") return read<wire::RunStart>(value, wire::RunStart::VT_GPS_STOP_NS);
  if (schema == "6s4t") return read<wire::RunStop>(value, wire::RunStop::VT_GPS_STOP_NS);
  if (schema == "ev42") return Malformed{"its events are in the older schema ev42"};
  if (value.empty() || std::ranges::count(kServiceSchemas, schema) > 0) return OtherMessage{};
  if (schema.empty()) return UnreadMessage{};
  return UnreadMessage{std::string(schema),
                       schema == "ep00" ? source_name_of<wire::Connection>(value, aligned_)
                                        : source_name_of<wire::Named>(value, aligned_),
                       std::ranges::count(kSensorSchemas, schema) > 0};
}

}  // namespace halvard::kafka
