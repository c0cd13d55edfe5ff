#include "base/codec.hpp"

#include <msgpack/null_visitor.hpp>
#include <msgpack/unpack.hpp>

#include <utility>

namespace halvard::codec_detail {
namespace {

/// Below this size a copy is cheaper than another piece in a gathering write.
constexpr size_t kReferenceBytes = 2048;
constexpr size_t kMaxDepth = 16;
/// The unpacker's own limits keep a value this small from making it allocate much.
constexpr size_t kUncheckedBytes = 2048;

/// Walks a value without building it. Every element that an array announces must really be there,
/// so a value that passes cannot make the unpacker allocate more than a multiple of its own size.
struct DepthCheck : msgpack::null_visitor {
  bool start_array(uint32_t /*size*/) { return ++depth <= kMaxDepth; }
  bool start_map(uint32_t /*size*/) { return ++depth <= kMaxDepth; }
  bool end_array() { return depth-- > 0; }
  bool end_map() { return depth-- > 0; }
  size_t depth = 0;
};

bool always_reference(msgpack::type::object_type /*type*/, size_t /*size*/, void* /*user*/) {
  return true;
}

}  // namespace

void RopeWriter::write_long(const char* data, size_t size) {
  if (current != nullptr && size >= kReferenceBytes) {
    cut();
    rope_.push_back(*current);
    return;
  }
  spilled_.insert(spilled_.end(), staged_.data(), staged_.data() + std::exchange(staged_size_, 0));
  spilled_.insert(spilled_.end(), data, data + size);
}

void RopeWriter::cut() {
  const std::string_view staged(staged_.data(), std::exchange(staged_size_, 0));
  if (!spilled_.empty()) {
    spilled_.insert(spilled_.end(), staged.begin(), staged.end());
    rope_.emplace_back(std::exchange(spilled_, {}));
  } else if (!staged.empty()) {
    rope_.push_back(Bytes::copy_of(staged));
  }
}

Rope RopeWriter::finish() {
  cut();
  return std::move(rope_);
}

bool unpack(const Bytes& bytes, const std::function<void(const msgpack::object&)>& convert) {
  const std::string_view text = bytes.text();
  bool converted = false;
  current = &bytes;
  // Kept from call to call, since a new one costs more than a small message's parsing.
  thread_local msgpack::zone zone;
  try {
    DepthCheck check;
    size_t end = 0;
    if (text.size() <= kUncheckedBytes || msgpack::parse(text.data(), text.size(), end, check)) {
      const size_t most = text.size();
      end = 0;
      bool referenced = false;
      const msgpack::object object =
          msgpack::unpack(zone, text.data(), text.size(), end, referenced, always_reference,
                          nullptr, msgpack::unpack_limit(most, most, most, most, most, kMaxDepth));
      converted = end == text.size();
      if (converted) convert(object);
    }
  } catch (const msgpack::type_error&) {
    converted = false;
  } catch (const msgpack::unpack_error&) {
    converted = false;
  }
  zone.clear();
  current = nullptr;
  return converted;
}

}  // namespace halvard::codec_detail

const msgpack::object& msgpack::adaptor::convert<halvard::Bytes>::operator()(
    const msgpack::object& from, halvard::Bytes& bytes) const {
  if (from.type != msgpack::type::BIN) throw msgpack::type_error();
  const halvard::Bytes& buffer = *halvard::codec_detail::current;
  const size_t size = from.via.bin.size;
  bytes = size == 0
              ? halvard::Bytes()
              : buffer.slice(static_cast<size_t>(from.via.bin.ptr - buffer.text().data()), size);
  return from;
}
