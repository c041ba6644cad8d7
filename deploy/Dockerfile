# From the repository's root: docker build --file deploy/Dockerfile --tag tidemark .
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN bin/package

FROM eclipse-temurin:25-jdk
COPY --from=build /source/target/tidemark /opt/tidemark
RUN useradd --uid 7700 --user-group --home-dir /var/lib/tidemark tidemark \
    && install --directory --owner tidemark --group tidemark --mode 700 /var/lib/tidemark
USER 7700
WORKDIR /var/lib/tidemark
VOLUME /var/lib/tidemark
ENV PATH=/opt/tidemark/bin:$PATH
# A node's RPC port and a broker's HTTP port.
EXPOSE 7600 7700
ENTRYPOINT ["tidemark"]
CMD ["cluster", "up", "--data-directory", "/var/lib/tidemark/cluster"]
