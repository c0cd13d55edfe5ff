#pragma once

#include <functional>
#include <memory>

#include "platform/channel.hpp"
#include "platform/network.hpp"

namespace halvard::shell {

/// Gets a channel that is ready for use, or null and the reason.
using Opened = std::function<void(std::shared_ptr<Channel>, const std::string& failure)>;

/// Connects by Unix socket if the route has one, and otherwise by TLS. It calls back later, and
/// waits for a paused peer for as long as the returned handle lives. `dialling`, which
/// outlives the handle, is true while the peer's machine has yet to take the connection.
[[nodiscard]] std::shared_ptr<void> open_channel(Loop& loop, TlsContexts& tls, const Route& route,
                                                 Opened opened, bool* dialling = nullptr);

/// These return a listening socket that never blocks, or throw `Error`.
Descriptor listen_on_path(const std::filesystem::path& path);
/// Listens on `host` alone if that is loopback, and otherwise on every interface.
Descriptor listen_on_port(const std::string& host, uint16_t port);

void tune_unix_socket(const Descriptor& socket);
void tune_tcp_socket(const Descriptor& socket);

}  // namespace halvard::shell
