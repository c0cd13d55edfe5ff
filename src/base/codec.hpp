#pragma once

// MessagePack encoding of every message and record. A struct lists its fields in MSGPACK_DEFINE.
// Fields are only ever added at the end: a decoder ignores extra ones and defaults missing ones.
// `Bytes` fields are not copied, in either direction.

#include <msgpack/adaptor/bool.hpp>
#include <msgpack/adaptor/cpp17/optional.hpp>
#include <msgpack/adaptor/define.hpp>
#include <msgpack/adaptor/float.hpp>
#include <msgpack/adaptor/int.hpp>
#include <msgpack/adaptor/map.hpp>
#include <msgpack/adaptor/pair.hpp>
#include <msgpack/adaptor/string.hpp>
#include <msgpack/adaptor/vector.hpp>
#include <msgpack/object.hpp>
#include <msgpack/pack.hpp>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace halvard {

/// An encoded value in pieces, ready for a gathering write.
using Rope = std::vector<Bytes>;

namespace codec_detail {

/// The `Bytes` being packed, or the buffer being unpacked. msgpack's adaptors take no context.
inline thread_local const Bytes* current = nullptr;

class RopeWriter {
 public:
  // NOLINTNEXTLINE(*-member-init, *-use-equals-default): `staged_` is written before it is read
  RopeWriter() {}

  void write(const char* data, size_t size) {
    if (size > staged_.size() - staged_size_) return write_long(data, size);
    std::copy_n(data, size, staged_.data() + staged_size_);
    staged_size_ += size;
  }
  Rope finish();

 private:
  void write_long(const char* data, size_t size);
  void cut();

  Rope rope_;
  /// The piece being written is `spilled_` and then `staged_`. Most never outgrow the latter.
  std::vector<uint8_t> spilled_;
  std::array<char, 2047> staged_;
  size_t staged_size_ = 0;
};

bool unpack(const Bytes& bytes, const std::function<void(const msgpack::object&)>& convert);

template <class Packer, class... Fields>
void pack_fields(Packer& out, const Fields&... fields) {
  out.pack_array(sizeof...(fields));
  (out.pack(fields), ...);
}

/// Its first parameter keeps the call dependent, and so uninstantiated until it is needed.
template <class Lazy, class... Fields>
void unpack_fields(const msgpack::object& from, Fields&... fields) {
  if (from.type != msgpack::type::ARRAY) throw msgpack::type_error();
  [[maybe_unused]] const msgpack::object_array& given = from.via.array;
  [[maybe_unused]] uint32_t next = 0;
  ((next < given.size ? void(given.ptr[next++].convert(fields)) : void()), ...);
}

}  // namespace codec_detail

// The library's own macro gives the same bytes, but has every file instantiate the decoder of
// every struct that it includes. See journal/build-time.md.
#undef MSGPACK_DEFINE
#define MSGPACK_DEFINE(...)                                                                \
  template <class Packer>                                                                  \
  void msgpack_pack(Packer& msgpack_out) const {                                           \
    ::halvard::codec_detail::pack_fields(msgpack_out __VA_OPT__(, ) __VA_ARGS__);          \
  }                                                                                        \
  template <class Lazy = void>                                                             \
  void msgpack_unpack(const msgpack::object& msgpack_from) {                               \
    ::halvard::codec_detail::unpack_fields<Lazy>(msgpack_from __VA_OPT__(, ) __VA_ARGS__); \
  }

template <class T>
Rope encode_rope(const T& value) {
  codec_detail::RopeWriter writer;
  msgpack::packer<codec_detail::RopeWriter>(writer).pack(value);
  return writer.finish();
}

template <class T>
Bytes encode(const T& value) {
  return Bytes::join(encode_rope(value));
}

/// Returns nothing if the bytes are not a `T`. Safe on any input.
template <class T>
[[nodiscard]] std::optional<T> decode(const Bytes& bytes) {
  std::optional<T> value(std::in_place);
  if (!codec_detail::unpack(bytes, [&](const msgpack::object& from) { from.convert(*value); })) {
    value.reset();
  }
  return value;
}

}  // namespace halvard

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <>
  struct pack<halvard::Bytes> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const halvard::Bytes& bytes) const {
      const auto size = static_cast<uint32_t>(bytes.size());
      out.pack_bin(size);
      halvard::codec_detail::current = &bytes;
      out.pack_bin_body(bytes.text().data(), size);
      halvard::codec_detail::current = nullptr;
      return out;
    }
  };

  template <>
  struct convert<halvard::Bytes> {
    const msgpack::object& operator()(const msgpack::object& from, halvard::Bytes& bytes) const;
  };

  template <class Tag, class Number>
  struct pack<halvard::Ordinal<Tag, Number>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, halvard::Ordinal<Tag, Number> ordinal) const {
      return out.pack(ordinal.value);
    }
  };

  template <class Tag, class Number>
  struct convert<halvard::Ordinal<Tag, Number>> {
    const msgpack::object& operator()(const msgpack::object& from,
                                      halvard::Ordinal<Tag, Number>& ordinal) const {
      from.convert(ordinal.value);
      return from;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
