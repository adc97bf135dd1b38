import org.openapitools.client.ApiClient;

final class Clients {
    static ApiClient of(String url, String token) {
        ApiClient client = new ApiClient().setBasePath(url);
        client.setBearerToken(token);
        return client;
    }
}
