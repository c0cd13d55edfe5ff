#include "serve/live/frame_mark.hpp"

#include "base/parse_number.hpp"

namespace halvard::gateway {

// These parts are the same in the summary and in the saved frame, even after a write-off.
FrameMark FrameMark::of(Offset at, const std::optional<Commit>& commit) {
  if (!commit || !commit->frame) return {at.value + 1};
  const Frame& frame = *commit->frame;
  return {at.value + 1, checksum(encode(frame.stamps).span(), frame.window.begin.value)};
}

std::optional<FrameMark> FrameMark::parse(const std::string& text) {
  const size_t cut = std::min(text.find('_'), text.size());
  const auto seq = parse_number<uint64_t>(text.substr(0, cut));
  const auto hash = parse_number<uint64_t>(text.substr(std::min(cut + 1, text.size())));
  return seq && hash && seq != 0 ? std::optional(FrameMark{*seq, *hash}) : std::nullopt;
}

std::string FrameMark::text() const {
  return fmt::format("{}_{}", seq, hash);
}

Resumption Resumption::from(const Fields& fields) {
  const auto after = fields.maybe<uint64_t>("after");
  const auto text = fields.maybe<std::string>("mark");
  if (!text) return {after};
  const std::optional<FrameMark> mark = FrameMark::parse(*text);
  if (!mark || mark->seq > after) {
    throw Refusal(Status::kBadRequest, "'mark' must be that of a frame up to 'after'");
  }
  return {after, mark};
}

}  // namespace halvard::gateway
