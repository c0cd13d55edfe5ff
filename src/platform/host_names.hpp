#pragma once

// Turns hosts' names into addresses. A name that has been found once is never waited for again:
// its last known address is used at once, and it is looked up in the background. So name servers
// that are slow or away stop no connection to a host that is where it was.

#include <boost/asio/ip/address_v4.hpp>

#include <functional>
#include <memory>

#include "platform/network.hpp"

namespace halvard::shell {

/// Gets an address, or the reason why there is none.
using AddressFound =
    std::function<void(const boost::asio::ip::address_v4& address, const std::string& failure)>;

/// Passes a callback from any thread to the caller's event loop.
using Post = std::function<void(std::function<void()>)>;

/// Calls back through `post`, which it uses only until the result is dropped.
[[nodiscard]] std::shared_ptr<void> find_address(Post post, const Route& route, AddressFound found);

}  // namespace halvard::shell
