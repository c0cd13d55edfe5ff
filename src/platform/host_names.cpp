#include "platform/host_names.hpp"

#include <resolv.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "platform/files.hpp"

namespace halvard::shell {
namespace {

using Ipv4 = boost::asio::ip::address_v4;

/// Between two lookups of a name that has an address, and for a name server's answer.
constexpr std::chrono::seconds kLookupPause = 1s;

std::optional<Ipv4> parse_address(const std::string& text) {
  boost::system::error_code malformed;
  const Ipv4 address = boost::asio::ip::make_address_v4(text, malformed);
  return malformed ? std::nullopt : std::optional(address);
}

/// All that the process knows of names. Each lookup has a thread, so none holds up another.
class KnownNames : public std::enable_shared_from_this<KnownNames> {
 public:
  std::shared_ptr<void> find(const Route& route, AddressFound found) {
    const std::scoped_lock lock(mutex_);
    Name& name = open(route);
    if (name.address) {
      found(*name.address, {});
    } else {
      name.waiting[++requests_] = std::move(found);
    }
    if (!name.address || std::chrono::steady_clock::now() >= name.looked_up + kLookupPause)
      start_lookup(route, name);
    return {&name,
            [self = shared_from_this(), request = requests_, waits = !name.address](Name* own) {
              const std::scoped_lock ending(self->mutex_);
              if (waits) own->waiting.erase(request);
            }};
  }

 private:
  struct Name {
    std::optional<Ipv4> address;
    bool numeric = false;
    bool looking = false;
    Instant looked_up{};
    std::map<uint64_t, AddressFound> waiting;
  };

  Name& open(const Route& route) {
    const auto [entry, added] = names_.try_emplace(route.host);
    Name& name = entry->second;
    if (!added) return name;
    name.address = parse_address(route.host);
    name.numeric = name.address.has_value();
    if (std::string kept; !name.numeric && std::ifstream(route.address_file) >> kept) {
      name.address = parse_address(kept);
    }
    return name;
  }

  void start_lookup(const Route& route, Name& name) {
    if (name.numeric || std::exchange(name.looking, true)) return;
    std::thread([self = shared_from_this(), route, &name] { self->look_up(route, name); }).detach();
  }

  void look_up(const Route& route, Name& name) {
    // This thread's own setting. By default a dead first server costs 5 s.
    if (::res_init() == 0) _res.retrans = kLookupPause.count();
    boost::asio::io_context unused;
    boost::system::error_code error;
    const auto found = boost::asio::ip::tcp::resolver(unused).resolve(
        boost::asio::ip::tcp::v4(), route.host, "0",
        boost::asio::ip::tcp::resolver::numeric_service, error);
    const Ipv4 address = error ? Ipv4() : found.begin()->endpoint().address().to_v4();
    const std::string failure =
        error ? fmt::format("cannot look up {}: {}", route.host, error.message()) : "";
    std::unique_lock lock(mutex_);
    const bool changed = !error && std::exchange(name.address, address) != address;
    name.looking = false;
    name.looked_up = std::chrono::steady_clock::now();
    for (const auto& [request, answer] : std::exchange(name.waiting, {})) answer(address, failure);
    lock.unlock();
    if (changed && !route.address_file.empty()) keep(route.address_file, address);
  }

  static void keep(const std::filesystem::path& file, const Ipv4& address) {
    try {
      write_private_file(file, address.to_string() + "\n");
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next process looks it up itself
    }
  }

  std::mutex mutex_;
  std::map<std::string, Name> names_;
  uint64_t requests_ = 0;
};

KnownNames& known_names() {
  static const auto kNames = std::make_shared<KnownNames>();
  return *kNames;
}

}  // namespace

std::shared_ptr<void> find_address(Post post, const Route& route, AddressFound found) {
  return known_names().find(route, [post = std::move(post), found = std::move(found)](
                                       const Ipv4& address, const std::string& failure) {
    post([=] { found(address, failure); });
  });
}

}  // namespace halvard::shell
