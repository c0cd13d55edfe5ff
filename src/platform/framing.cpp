#include "platform/framing.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "platform/own_shelf.hpp"

namespace halvard::shell {

void Inbox::fill_gap(size_t count) {
  filled_ += count;
  if (!body_ || filled_ < header_.body_bytes) return;
  const std::span<const uint8_t> view(body_.get(), filled_);
  messages.push_back({header_.type, Bytes(std::move(body_), view)});
  reservation_.reset();
  filled_ = 0;
}

std::span<const uint8_t> Inbox::take(std::span<const uint8_t> bytes) {
  if (!body_ && error_.empty()) {
    const size_t count = std::min(bytes.size(), header_bytes_.size() - filled_);
    std::copy_n(bytes.begin(), count, header_bytes_.begin() + filled_);
    filled_ += count;
    bytes = bytes.subspan(count);
    if (filled_ == header_bytes_.size()) start_body();
  }
  if (!body_) return {};
  const size_t count = std::min(bytes.size(), gap().size());
  std::copy_n(bytes.begin(), count, gap().begin());
  fill_gap(count);
  return bytes.subspan(count);
}

void Inbox::start_body() {
  header_ = std::bit_cast<WireHeader>(header_bytes_);
  filled_ = 0;
  const Level newest = has_level(header_.type) ? program_levels().newest : kBaseLevel;
  if (header_.level == 0 || header_.level > newest) {
    if (from_member && has_level(header_.type)) note_level_beyond(header_.level);
    error_ = fmt::format(
        "a message is of format level {}, and the program that got it has only levels up to {}",
        header_.level, newest);
  } else if (header_.body_bytes > max_message_bytes) {
    error_ = fmt::format("a message of {} bytes is over the limit of {}", header_.body_bytes,
                         max_message_bytes);
  } else if (room && !reserve(header_.body_bytes)) {
    error_ = "too many large messages are on their way with this token";
  } else {
    if (from_member) learn_level(header_.level);
    body_ = room_for_body(header_.type, header_.body_bytes);
  }
}

bool Inbox::reserve(size_t bytes) {
  size_t left = *room;
  do {
    if (bytes > left) return false;
  } while (!room->compare_exchange_weak(left, left - bytes));
  reservation_.reset(room.get(), [room = room, bytes](void*) { *room += bytes; });
  return true;
}

std::span<const uint8_t> Outbox::Piece::span() const {
  if (!body.empty()) return body.span();
  return {reinterpret_cast<const uint8_t*>(&header), sizeof header};
}

size_t Outbox::push(Packet packet) {
  size_t size = 0;
  for (const Bytes& part : packet.body) size += part.size();
  const Level level = has_level(packet.type) ? known_level() : kBaseLevel;
  pieces_.push_back({.header = {static_cast<uint32_t>(size), packet.type, level}});
  for (Bytes& part : packet.body) {
    if (!part.empty()) pieces_.push_back({.body = std::move(part)});
  }
  bytes_ += sizeof(WireHeader) + size;
  return size;
}

void Outbox::append(Outbox later) {
  std::ranges::move(later.pieces_, std::back_inserter(pieces_));
  bytes_ += later.bytes_;
}

std::span<iovec> Outbox::peek(std::span<iovec> pieces) const {
  const size_t count = std::min(pieces.size(), pieces_.size());
  for (size_t i = 0; i < count; ++i) {
    const auto bytes = pieces_[i].span().subspan(i == 0 ? consumed_of_first_ : 0);
    pieces[i] = {const_cast<uint8_t*>(bytes.data()), bytes.size()};  // NOLINT(*-const-cast)
  }
  return pieces.first(count);
}

void Outbox::consume(size_t count) {
  bytes_ -= count;
  consumed_of_first_ += count;
  while (!pieces_.empty() && consumed_of_first_ >= pieces_.front().span().size()) {
    consumed_of_first_ -= pieces_.front().span().size();
    pieces_.pop_front();
  }
}

}  // namespace halvard::shell
