# One image for every role. docs/operations/containers.md describes how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --path crates/tools/cli --bin pagefork --root /output

FROM debian:bookworm-slim
# The package would otherwise create a database cluster of its own.
RUN mkdir -p /etc/postgresql-common \
    && echo 'create_main_cluster = false' >/etc/postgresql-common/createcluster.conf \
    && apt-get update \
    && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends -o Dpkg::Options::=--force-confold \
        ca-certificates postgresql-15 tini \
    && rm -rf /var/lib/apt/lists/* /etc/ssl/private/ssl-cert-snakeoil.key \
    && useradd --uid 10001 --user-group --no-create-home pagefork \
    && install -d -o pagefork -g pagefork /var/lib/pagefork
COPY --from=build /output/bin/pagefork /usr/local/bin/pagefork
USER 10001:10001
WORKDIR /var/lib/pagefork
EXPOSE 7700 7710 7720
# It reaps the processes that a node's children leave.
ENTRYPOINT ["tini", "--", "pagefork"]
CMD ["--help"]
