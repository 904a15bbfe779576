# From the repository's root:  docker build -f packaging/Dockerfile -t tallyproof .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --profile dist --locked -p tallyproof

FROM debian:bookworm-slim
# A new named volume takes its owner from the image's directory that it is mounted over.
RUN useradd --uid 10001 --user-group --no-create-home --shell /usr/sbin/nologin tallyproof \
 && install -d -o tallyproof -g tallyproof /etc/tallyproof /var/lib/tallyproof
COPY --from=build /src/target/dist/tallyproof /usr/bin/tallyproof
USER 10001:10001
VOLUME /var/lib/tallyproof
# A querier's HTTPS and UDP ports, and its link to the other queriers. A relay's port is chosen when
# it enrols.
EXPOSE 7441/tcp 7441/udp 7541/tcp
ENTRYPOINT ["tallyproof"]
CMD ["--help"]
