# The program that an operator runs, without the commands for test networks.
#
#   docker build --build-arg TIDEMARK_COMMIT="$(git rev-parse --short=10 HEAD)" --tag tidemark .
#
# "In a container" in docs/operators.md says how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY crates crates
ARG TIDEMARK_COMMIT
RUN cargo build --release --locked --no-default-features --features relay

FROM debian:bookworm-slim
RUN useradd --system --uid 999 tidemark && install -d -o tidemark -m 700 /var/lib/tidemark
COPY --from=build /source/target/release/tidemark /usr/local/bin/tidemark
USER 999
WORKDIR /var/lib/tidemark
VOLUME /var/lib/tidemark
# What `submit` has signed must outlast its container.
ENV XDG_DATA_HOME=/var/lib/tidemark/.local/share

# Nothing outside a container can reach its loopback address, which is the program's default.
ENV TIDEMARK_API_LISTEN=0.0.0.0:7401 TIDEMARK_LISTEN=0.0.0.0:7402
# A validator's peers, a validator's API, and the anchor log's API.
EXPOSE 7400/udp 7401 7402

ENTRYPOINT ["tidemark"]
CMD ["validator"]
