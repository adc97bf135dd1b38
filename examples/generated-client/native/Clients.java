import org.openapitools.client.ApiClient;

final class Clients {
    static ApiClient of(String url, String token) {
        ApiClient client = new ApiClient();
        client.updateBaseUri(url);
        return client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + token));
    }
}
