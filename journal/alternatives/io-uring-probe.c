// The CPU time of a small message by epoll and by io_uring. See ../cost-of-a-message.md.
// One process asks 40 others every 5 ms, as a log node tells its readers, and each answers.
// gcc -O2 io-uring-probe.c -luring && ./a.out epoll && ./a.out uring
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PEERS = 40, ROUNDS = 1000, BYTES = 200 };
static char buffer[BYTES];
static struct io_uring ring;
static int uring, epoll;

static void set_up(const int* sockets, int count) {
  if (uring) {
    if (io_uring_queue_init(128, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN))
      abort();
    return;
  }
  epoll = epoll_create1(0);
  for (int i = 0; i < count; ++i)
    epoll_ctl(epoll, EPOLL_CTL_ADD, sockets[i], &(struct epoll_event){EPOLLIN, {.fd = sockets[i]}});
}

// Sends to the first `sends` sockets, and then waits for a message on each of the first `receives`.
static void exchange(const int* sockets, int sends, int receives) {
  if (uring) {
    for (int i = 0; i < sends; ++i)
      io_uring_prep_send(io_uring_get_sqe(&ring), sockets[i], buffer, BYTES, 0);
    for (int i = 0; i < receives; ++i)
      io_uring_prep_recv(io_uring_get_sqe(&ring), sockets[i], buffer, BYTES, 0);
    // A real loop must wake for each answer, and not only for the last.
    for (int done = 0; done < sends + receives;) {
      io_uring_submit_and_wait(&ring, done == 0 ? sends + (receives > 0) : 1);
      const unsigned ready = io_uring_cq_ready(&ring);
      io_uring_cq_advance(&ring, ready);
      done += ready;
    }
    return;
  }
  for (int i = 0; i < sends; ++i) send(sockets[i], buffer, BYTES, 0);
  for (struct epoll_event events[PEERS]; receives > 0;) {
    for (int ready = epoll_wait(epoll, events, PEERS, 1000); ready-- > 0; --receives)
      recv(events[ready].data.fd, buffer, BYTES, 0);
  }
}

int main(int count, char** words) {
  uring = count > 1 && strcmp(words[1], "uring") == 0;
  int sockets[PEERS];
  for (int i = 0; i < PEERS; ++i) {
    int pair[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    sockets[i] = pair[0];
    if (fork() != 0) continue;
    set_up(pair + 1, 1);
    for (int round = 0; round <= ROUNDS; ++round) exchange(pair + 1, round > 0, round < ROUNDS);
    return 0;
  }
  set_up(sockets, PEERS);
  for (int round = 0; round < ROUNDS; ++round, usleep(5000)) exchange(sockets, PEERS, PEERS);
  while (wait(NULL) > 0) continue;
  double us = 0;
  for (int who = RUSAGE_CHILDREN; who <= RUSAGE_SELF; ++who) {
    struct rusage used;
    getrusage(who, &used);
    us += (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1e6 + used.ru_utime.tv_usec +
          used.ru_stime.tv_usec;
  }
  printf("%s: %.2f us a message\n", uring ? "io_uring" : "epoll", us / (2.0 * PEERS * ROUNDS));
}
