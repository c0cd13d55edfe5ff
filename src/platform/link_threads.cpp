#include "platform/link_threads.hpp"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>

namespace halvard::shell {

LinkThreads::LinkThreads(size_t count) : threads_(count) {
  for (Thread& each : threads_) {
    each.thread = std::thread([&io = each.loop.io()] {
      ::pthread_setname_np(::pthread_self(), "links");
      const auto work = boost::asio::make_work_guard(io);
      io.run();
    });
  }
}

Loop& LinkThreads::next() {
  threads_.splice(threads_.end(), threads_, threads_.begin());
  return threads_.back().loop;
}

void LinkThreads::stop() {
  for (Thread& each : threads_) {
    if (!each.thread.joinable()) continue;
    each.loop.post([&io = each.loop.io()] { io.stop(); });
    each.thread.join();
  }
}

}  // namespace halvard::shell
