/*
 * Invariant: while a backend executes or waits, its sent bytes end at a message boundary, so the proxy
 * can insert a probe. The server itself sends a full buffer and keeps the rest of the last message.
 */
#include <stdio.h>

#include "server_api.h"

static const struct PQcommMethods *socket_methods;

static int put_whole_message(char type, const char *body, size_t body_bytes) {
    static size_t buffered_bytes;
    size_t message_bytes = MESSAGE_HEADER_BYTES + body_bytes;
    if (buffered_bytes + message_bytes > SEND_BUFFER_BYTES && socket_methods->flush() != 0) {
        return EOF;
    }
    buffered_bytes = (socket_methods->is_send_pending() ? buffered_bytes : 0) + message_bytes;
    int result = socket_methods->put_message(type, body, body_bytes);
    return result == 0 && buffered_bytes > SEND_BUFFER_BYTES ? socket_methods->flush() : result;
}

static void install_message_hook(void) {
    static struct PQcommMethods methods;
    socket_methods = PqCommMethods;
    methods = *socket_methods;
    methods.put_message = put_whole_message;
    PqCommMethods = &methods;
}
