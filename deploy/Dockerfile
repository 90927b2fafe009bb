# From the project's root: docker build --file deploy/Dockerfile --tag inforce:0.1.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package inforce

FROM debian:bookworm-slim
# For an identity provider's keys, and for nodes whose https has a public certificate.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/inforce /usr/local/bin/
# A new volume takes its owner from this directory.
RUN install -d -m 700 -o 7400 -g 7400 /var/lib/inforce
USER 7400:7400
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["inforce"]
CMD ["--help"]
