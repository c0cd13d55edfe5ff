#pragma once

// Turns hosts' names into addresses. A name that has been found once is never waited for again:
// its last known address is used at once, and it is looked up in the background. So name servers
// that are slow or away stop no connection to a host that is where it was.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address_v4.hpp>

#include <functional>
#include <memory>

#include "platform/network.hpp"

namespace halvard::shell {

/// Gets an address, or the reason why there is none.
using AddressFound =
    std::function<void(const boost::asio::ip::address_v4& address, const std::string& failure)>;

/// Calls back later, on `io`. The result must be dropped before `io` is destroyed.
[[nodiscard]] std::shared_ptr<void> find_address(boost::asio::io_context& io, const Route& route,
                                                 AddressFound found);

}  // namespace halvard::shell
