# packaging/build-image builds this. There is no shell in it: only the program and its C libraries.
FROM scratch
COPY root /
# A new named volume takes its owner from the image's directory that it is mounted over.
COPY --chown=10001:10001 empty /var/lib/tallyproof
COPY --chown=10001:10001 empty /etc/tallyproof
USER 10001:10001
VOLUME /var/lib/tallyproof
# A querier's HTTPS and UDP ports, and its link to the other queriers. A relay's port is chosen when
# it enrols.
EXPOSE 7441/tcp 7441/udp 7541/tcp 7541/udp
ENTRYPOINT ["/usr/bin/tallyproof"]
CMD ["--help"]
